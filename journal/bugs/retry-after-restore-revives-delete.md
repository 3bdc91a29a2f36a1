# A retry after `backup restore` undid later writes

**Found by** an independent check of the promises.

**Symptom.** A put was followed by a delete, a backup, a loss and `backup restore`. Its retry under the same `Idempotency-Key` saved the document again.

**Cause.** Only a restore from nothing kept the backup's idempotency keys.

**Options.** Copying the stored results would return revisions of the lost history. Refusing every such retry would fail a client that repeats its recent writes after a restore.

**Fix.** `RestoreKeysCommand` marks the keys as applied. A retry changes nothing. It succeeds if the shard still has its effect, and gets 409 otherwise.

**Cost.** One log entry for 1,024 keys. The SDK of 4c9f90c omits the keys from its restore.

**Another shard count.** The derived keys then differ, and a restore cannot derive the new ones. So it gives each new shard the keys of the former shards whose hash range overlaps its own,
and marker keys with their numbers, which later backups carry on. A leader that finds the marker derives the request's former keys, and treats the write as restored if one is there.
It tries the first 4 entry numbers of a put and 64 of a deletion, because a gateway sends no later entry before one of those is acknowledged.
Importing all keys into every shard would need no shard count in the frames, but would multiply them at every restore. The cost is one more lookup per entry, and after such a restore 5 or 65 per former shard.

**Tests.** `tests/backup/test_former_keys.py`, and `test_retry_of_a_backed_up_write_changes_nothing` in `tests/backup/test_running_restore.py`.
