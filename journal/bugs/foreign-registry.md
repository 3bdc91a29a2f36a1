# Another consortium's registry activated a version that did not exist

**Found by** the independent test of model versions.

**Symptom.** A coordinator that started with a test system's registry made all sites retire their version. A rollback did not help.

**Cause.** Only manifests are signed. The leader rejected them, but signed and announced the record beside them.

**Fix.** A registry that has manifests, none of which verifies, counts as lost. Its entries are cleared once the sites' records have
verified under the configured key. Version numbers in any record also count as used, so a rollback gets a higher one.

**Rejected.** Signing every entry: existing registries have no signatures, so a foreign one of that age would pass. Checking only the
checkpoint against the manifests: the foreign rounds, idempotency keys and abandoned versions would remain.

**Cost.** A registry whose only manifest is damaged also loses its round times.

**Test.** `test_registry_of_another_consortium_is_rebuilt_from_the_sites` in `tests/coordinator/test_recovery.py`.
