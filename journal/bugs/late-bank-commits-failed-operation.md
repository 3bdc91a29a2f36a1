# A failed operation takes effect after an unequal restore

**Found by** a tester's review: `simulate_unequal_restore` permitted extra versions. It has been shown only in the simulation, also with the code of 51396a0.

**Symptom.** Requiring equality failed 13 of 20 seeds, and 9 without [the remembered list](remembered-list-outranks-newer-list.md).
The guess that the extra versions were automatic rollbacks was wrong. In those 9, each was a rollback that had failed after the backup. If it is the newest version, it becomes active.

**Cause.** The restored majority lacks the list of abandoned versions, and its takeover writes a shorter one with a higher epoch. That replaces the list of the
late site, which keeps the manifest. The next takeover commits it.

**Open.** At first no fix was tried. Merging the lists is unsafe: a later leader may have committed a version that only a minority lists as abandoned.

**Proposed fix.** A manifest's `previous_version` could exclude the numbers between the two, but only if its leader had read every member, which it would have to state.
That leaves a failed newest version. For it, the leader should adopt a late site's abandoned numbers if every member has been read and no other holds their manifests,
because a takeover stores a recovered version at a majority. Whether a second restore breaks that argument has not been checked.

**Fix that was not adopted,** because it had no independent test or promise check. A takeover abandons a version that each of its answering holders lists as abandoned,
unless the registry, the record or another manifest names it. A leader sends a site its own list only after it has read that site and found no unknown manifest.
`simulate_unequal_restore` then required equality. [The simulation results](returned-bank-versions-ignored.md) cover the combined fixes only: 110 of 200 seeds failed before, and 2,000 passed after.
A backup made between the store and the arrival of the list still had the state of a success.

**Tests.** The simulation now requires equality, except for the numbers that were abandoned and that the backup's list lacks.
The expected failure is `test_rollback_that_failed_after_the_backups_stays_failed` in `tests/known_issues/test_late_restore.py`.

**Closed** by [recovering witnesses](../recovering-witnesses.md). The test is now in `tests/coordinator/test_restores.py`.
