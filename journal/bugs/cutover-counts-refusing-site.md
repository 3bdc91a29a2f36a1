# A cutover counted a closed bank as ready

**Found by** the independent test of topologies.

**Symptom.** With one of ten banks closed and one still building at the timeout, the cutover left eight to search, and all searches failed.

**Cause.** The coordinator did not know that a ready site refuses other members.

**Fix.** Sites report whether they serve members. An activation waits until `required` serving sites are ready, or all that are reachable.

**Rejected.** Reporting a closed site as not ready: with fewer than ten banks, it would block every rollout.

**Cost.** A later cutover in that case. For blocks of single members, see `cutover-counts-blocking-site.md`.

**Test.** `test_cutover_waits_for_a_late_site_if_a_ready_one_refuses_other_members` in `tests/rollout/test_state.py`.
