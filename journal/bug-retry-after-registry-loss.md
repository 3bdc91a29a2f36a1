# A rollback's retry applied again after a lost registry

**Found by** the independent test of the known issues.

**Symptom.** A rollback that was repeated with its `Idempotency-Key` after the registry was lost replaced a newer trained model.

**Cause.** Only the registry held the keys.

**Fix.** The manifest of a rollback, upload or round holds the key's digest, and loading a manifest restores the key. This also covers
a leader that fails between storing the model at the sites and writing the registry.

**Rejected.** Storing the key with a round's reservation: a site keeps only the last reservation. The key of a round that
published nothing is therefore still lost with the registry, and its retry starts a new round.

**Cost.** One optional field in the manifest.

**Test.** `test_idempotency_keys_survive_a_registry_loss` in `tests/coordinator/test_coordinator.py`.

**Expected failure.** `test_key_of_a_failed_round_survives_a_registry_loss` in `tests/known_issues/test_rollouts.py`.
