# A cancelled build's committed version is abandoned

**Found by** a fixer's seeded simulation of restores, in 4 of 600 seeds. It has been shown only in simulation.

**Symptom.** A gateway survived with the record of a building version that the restored majority lacked. After two takeovers, the bank with that version returned,
and the version stayed unlisted. Further takeovers do not recover it: every site lists it as abandoned.

**Cause.** The first leader reserves the number at the sites and cancels the build. The second finds a reserved number without a manifest or a record, and abandons it.

**Fix that was not adopted,** because it had no independent test or promise check. The record keeps that number in a new field, `missing_version`, until an equal or higher version is committed.
A takeover abandons no number up to it. [The simulation results](returned-bank-versions-ignored.md) cover the combined fixes only: 110 of 200 seeds failed before, and 2,000 passed after.
The number and the record reach the sites in separate calls, so a registry loss between the two could still abandon the version; no seed showed that.

**Rejected.** Not reserving the number would let a later leader reuse it.

**Expected failure.** `test_cancelled_build_of_a_surviving_record_is_not_abandoned` in `tests/known_issues/test_late_restore.py`.
It is not strict, because it depends on timing: with the restore 0.05 s of virtual time later, the version is not abandoned.

**Closed** by [recovering witnesses](../recovering-witnesses.md). The test is now in `tests/coordinator/test_restores.py`.
