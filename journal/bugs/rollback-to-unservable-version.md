# A rollback activated a model above 1,024 dimensions

**Found by** the independent test of the index and model versions.

**Symptom.** An earlier release had accepted such a model. A rollback to it got 202, and then every search failed.

**Cause.** Only uploads checked the dimension.

**Fix.** A rollback refuses it with 409, and the automatic rollback after a restore skips it.

**Cost.** None. If such a version is active or building at the upgrade, the operator still has to roll back from it.

**Test.** `test_rollback_to_a_model_above_the_index_dimension_is_refused` in `tests/coordinator/test_recovery.py`.
