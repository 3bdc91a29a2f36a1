# A late bank that the others block delays every cutover

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** Three of four banks blocked the fourth, at `min_coverage=0.75`. It was still building after `rollout_timeout_s`, and the
cutover kept waiting, although its searches already failed and no other bank's needed it. Without the blocks, or with 4c9f90c, the
cutover left it out.

**Cause.** A regression of the [fix for blocking banks](cutover-counts-blocking-site.md). Sites report only that they block someone, so
`keeps_coverage` counts no site with a block. By that rule, four ready banks with a block suffice among 40 at the default coverage.

**Fix.** Once a build is overdue and ready at the activation quorum, the coordinator asks the sites whom they block. It then waits only if
a ready bank's searches have the required coverage now, and would lose it. The late bank's own searches do not count, as in 4c9f90c.

**Rejected.** The number of blocked members: it does not tell two blocks of one ready bank from blocks of the late one. Each site reporting
who refuses it: that discloses the same pairs, and an idle site does not know them.

**Cost.** During an overdue build, the coordinator's process learns who blocks whom. It neither stores nor shows that. Such a cutover takes one more poll.

**Tests.** `test_cutover_omits_a_late_site_that_the_ready_sites_block` in `tests/process/test_rollout_faults.py`, and
`test_overdue_cutover_waits_only_if_a_ready_site_would_lose_its_coverage` in `tests/rollout/test_state.py`. They replace an expected
failure whose reports did not say whom the sites block.
