# One damaged certificate disabled the checks of `provision install`

**Found by** a tester of the clients.

**Symptom.** An outdated consortium file with a damaged certificate was installed, and undid a revocation.

**Cause.** One `suppress`, meant for a damaged installed file, covered the comparison of all entries.

**Fix.** A new file with an unreadable certificate is refused. An unreadable installed certificate leaves all other checks in force, also that of its entry's revocations.

**Test.** `tests/cluster/test_provisioning_refusals.py`.
