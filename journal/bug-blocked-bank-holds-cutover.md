# A late bank that the others block delays every cutover (open)

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** Three of four banks blocked the fourth, at `min_coverage=0.75`. It was still building after `rollout_timeout_s`, and the
cutover kept waiting, although its searches already failed and no other bank's needed it. Without the blocks, or with 4c9f90c, the
cutover left it out.

**Cause.** A regression of the [fix for blocking banks](bug-cutover-counts-blocking-site.md). Sites report only that they block someone, so
`keeps_coverage` counts no site with a block. By that rule, four ready banks with a block suffice among 40 at the default coverage.

**Fix.** None was tried, for lack of time. Each site could report whether its own searches have the coverage, and from which sites.

**Expected failure.** `test_cutover_omits_a_late_site_that_all_others_block` in
`tests/known_issues/test_operations.py`.
