# A rollback's retry applied again after a lost registry

**Found by** the independent test of the known issues.

**Symptom.** A rollback that was repeated with its `Idempotency-Key` after the registry was lost replaced a newer trained model.

**Cause.** Only the registry held the keys.

**Fix.** The manifest of a rollback, upload or round holds the key's digest, and loading a manifest restores the key. This also covers
a leader that fails between storing the model at the sites and writing the registry.

**Cost.** One optional field in the manifest.

**Test.** `test_idempotency_keys_survive_a_registry_loss` in `tests/coordinator/test_coordinator.py`.

## Failed rounds

A round that published nothing has no manifest. The leader now stores its key at a majority of sites before it starts, and a takeover
reads the keys back. It is a second call after the reservation: with the key in the first, a request that had failed for lack of a majority
would later be answered with a failed round that never ran. Each site keeps the keys of the last 1,024 such rounds.

**Tests.** `test_key_of_a_failed_round_survives_a_registry_loss` and `test_site_that_was_down_receives_the_key_of_a_round` in
`tests/coordinator/test_recovery.py`.
