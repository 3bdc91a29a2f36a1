# The automatic rollback ignores the last restored bank

**Found by** a tester. 51396a0 has it too.

**Symptom.** Gateways survived with version 4. Two banks were restored with version 1, the coordinator started, and the third was restored with version 3.
The leader rolled back to the untrained version 1, in 2 of 2 runs. Versions 2 and 3 were unlisted until it restarted.

**Cause.** `_recover_active_version` waits for every member, but starts a takeover only if one stores the active version.
It then selects its target among the versions that it knew before.

**Open.** At first no fix was tried, for the reason given in [the related bug](returned-bank-versions-ignored.md).

**Proposed fix.** Recover a late site's manifests as proposed there, and select the target only once no member stores an undecided version.

**Fix that was not adopted,** because it had no independent test or promise check. A site's unknown manifest ends the leader's term before the site counts as read,
so the target is selected among all members' versions. The test below covers it.
[The simulation results](returned-bank-versions-ignored.md) cover the combined fixes only: 110 of 200 seeds failed before, and 2,000 passed after.

**Expected failure.** `test_automatic_rollback_selects_the_newest_version_of_a_late_site` in `tests/known_issues/test_late_restore.py`.
