# The automatic rollback ignores the last restored bank

**Found by** a tester. 51396a0 has it too.

**Symptom.** Gateways survived with version 4. Two banks were restored with version 1, the coordinator started, and the third was restored with version 3.
The leader rolled back to the untrained version 1, in 2 of 2 runs. Versions 2 and 3 were unlisted until it restarted.

**Cause.** `_recover_active_version` waits for every member, but starts a takeover only if one stores the active version.
It then selects its target among the versions that it knew before.

**Open.** No fix was tried, for the reason given in [the related bug](bug-returned-bank-versions-ignored.md).

**Proposed fix.** Recover a late site's manifests as proposed there, and select the target only once no member stores an undecided version.

**Expected failure.** `test_automatic_rollback_selects_the_newest_version_of_a_late_site` in `tests/known_issues/test_late_restore.py`.
