# After a rollback, the release gate rejected half of all rounds

**Found by** an independent test of [the comparison with the origin](release-gate-misses-declines.md), which had caused it.

**Symptom.** On SQuAD, after a rollback to the first trained version, `origin_identifier` alone rejected 8 and 7 of 14 rounds. Without the rollback it rejected none.

**Cause.** A rollback counted as a new origin. The probes peak after the first round, so the gate compared with the best probes.

**Fix.** Weights that are published again, by a rollback or an upload with the same digest, keep their origin. The same run then had no such rejection in 14 rounds.

**Cost.** A rollback no longer renews the tolerated decline. Raising `release_gate_tolerance` does.

**Tests.** `test_origin_is_the_first_version_of_the_untrained_weights` in `tests/training/test_release_gate.py`, and
`test_rounds_after_a_rollback_keep_the_origin_of_its_target` in `tests/coordinator/test_recovery.py`.
