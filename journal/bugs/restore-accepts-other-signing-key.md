# A restore from nothing accepted another consortium's backup

**Found by** an independent test of the operator's tools.

**Symptom.** `cluster restore` installed a backup from an earlier provisioning with exit code 0. Searches then got 503, with that
site `version_not_ready`. The [coordinator failed too](bad-signature-blocks-takeover.md).

**Cause.** The restore kept the backup's record and manifests without verifying their signatures.

**Fix.** The plan verifies each shard's record, before any data is discarded, and points to `backup restore`. Dropping the foreign
versions was rejected: their reserved numbers would still reach the new consortium.

**Cost.** One more pass over the file.

**Test.** `test_restore_refuses_a_backup_with_another_signing_key` in `tests/backup/test_restore_limits.py`.
