# A cutover counted a bank that blocks one member

**Found by** the independent test of the index and model versions.

**Symptom.** Of four banks, one blocked a member and one still built at the timeout. After the cutover, 60 of that member's 80 searches failed.

**Cause.** Sites reported only whether they refuse all members.

**Fix.** They also report whether they block any. A cutover leaves a reachable, serving site behind only if `required` ready sites block nobody.

**Rejected.** Reporting the blocked members, which would be exact: the operator would learn who blocks whom.

**Cost.** One optional field, which the coordinator's blockers can show. If several banks block different members, a cutover may wait for a
reachable late site past `rollout_timeout_s` without need. An unreachable site is not awaited.

That wait was [a regression](blocked-bank-holds-cutover.md), whose fix does report the members for an overdue build.

**Test.** `test_cutover_waits_for_a_late_site_if_a_ready_one_blocks_a_member` in `tests/rollout/test_state.py`.
