# A restore with a waiting version stops training and rollouts

**Found by** a tester. 51396a0 has it too.

**Symptom.** All banks were backed up while version 2 was building and 3 was waiting. After the consortium's restore, version 3 stayed at 0%,
and every round failed with "no source delivered the weights", in 2 of 2 runs. A manual rollback repaired it.

**Cause.** A backup holds every manifest, but only the weights of the active and the building version. Rollouts and rounds both select the newest released version,
and `_fetch_planned_weights` replaces only a lost reference.

**Open.** At first there was no time to test a fix, so none was tried.

**Proposed fix.** Extend the automatic rollback: if every member has answered and lacks the newest released version's weights, roll back to the newest version with weights.
That repairs rounds and rollouts, also with existing backups. New backups should also hold the waiting version's weights, so that its training is kept.

**Fix that was not adopted,** because it had no independent test or promise check. It implemented both parts of that proposal,
and checked under the command lock that no version was published meanwhile. It cost one more model in a backup that is made while a version waits.
Rolling back once a majority lacks the weights was rejected: a bank that awaits its restore may hold them.
Its author wrote three simulated scenarios and one process test, and recorded no seeded results for it.

**Expected failure.** `test_round_commits_after_a_restore_with_a_waiting_version` in `tests/known_issues/test_late_restore.py`.

**Closed** by [recovering witnesses](../recovering-witnesses.md). The test is now in `tests/coordinator/test_restores.py`.
