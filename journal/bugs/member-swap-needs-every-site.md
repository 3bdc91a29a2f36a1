# After a change of members during a build, one dead bank stopped every search

**Found by** the independent test of the index and model versions.

**Symptom.** One of three banks left and another joined during a build. With `min_coverage=0.6` and one bank down, every search then got 503.

**Cause.** A regression of `min_confirmations`. Every takeover during a build had to assume an activation in a lost registry, so the raised
count lasted until the cutover, which needed the dead bank.

**Fix.** A leader announces an activation only after it has fenced a retirement quorum. Sites now report their fence, and a new leader reads it
after reserving its epoch. If `confirmation_count` sites have no newer fence, nothing was announced, and the raised count ends. Two rules keep that
true: a leader counts a fence only after it has confirmed its epoch at that site, and a takeover drops the registry's record if a site holds one
of a later epoch.

**Rejected.** Clearing the count once every member has reported: an announcement can still be in flight. Trusting a registry that looks
intact: a rolled-back one looks the same. Undoing `min_confirmations`: versions went backward without it.

**Cost.** One more call per site and cutover, while the old version is still served, and one optional field in the witness report. The count
stays raised until the cutover if the registry was lost after fencing began, or if too few sites can be read. As in earlier releases, the first
cutover after such a swap among three banks needs all three.

**Tests.** `test_majority_confirms_after_a_member_is_replaced_during_a_build` and the three tests after it in `tests/coordinator/test_recovery.py`,
and `tests/simulation/test_fenced_rollouts.py`. The first form of that simulation passed 10,000 seeds even when the fences were ignored, so it
now loses the registry during activations. It then catches that mistake, and the fix passes 10,000 seeds.
