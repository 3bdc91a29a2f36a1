# A retry after `backup restore` undid later writes

**Found by** an independent check of the promises.

**Symptom.** A put was followed by a delete, a backup, a loss and `backup restore`. Its retry under the same `Idempotency-Key` saved the document again.

**Cause.** Only a restore from nothing kept the backup's idempotency keys.

**Options.** Copying the stored results would return revisions of the lost history. Refusing every such retry would fail a client that repeats its recent writes after a restore.

**Fix.** `RestoreKeysCommand` marks the keys as applied. A retry changes nothing. It succeeds if the shard still has its effect, and gets 409 otherwise.

**Cost.** One log entry for 1,024 keys. The SDK of 4c9f90c omits the keys from its restore.

**Still open.** Between the loss and the restore, no node can tell a retry from a new write. Under another shard count the derived keys differ, and a restore cannot derive the new ones.
That does not rule out a fix, because the retry's gateway could derive the former keys. Every write would have to look them up; this was not attempted.

**Test.** `tests/backup/test_repeated_writes.py`. The expected failure is `test_retry_between_a_loss_and_its_restore_revives_no_delete` in `tests/known_issues/test_restore_order.py`.
