# A restore from nothing accepts another consortium's backup (open)

**Found by** an independent test of the operator's tools.

**Symptom.** `cluster restore` installed a backup from an earlier provisioning with exit code 0. Searches then got 503, with that
site `version_not_ready`.

**Cause.** The restore keeps the backup's record and manifests without verifying their signatures.

**Fix.** The [coordinator's failure](bug-bad-signature-blocks-takeover.md) is fixed. For the restore none was tried, for lack of
time.

**Expected failure.** `test_restore_refuses_a_backup_with_another_signing_key` in `tests/known_issues/test_recovery.py`.
