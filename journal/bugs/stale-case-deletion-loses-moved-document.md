# A case deletion at a stale shard lost a document of another case

**Found by** an independent check of the promises.

**Symptom.** A document moved from case A to B, and was backed up. Its shard continued from a replica that lacked the move. Deleting A before the restore removed the document for good.

**Cause.** The tombstone counted as a delete of that id since the loss, which no backup supersedes.

**Failed attempt.** The tombstone kept its row's origin. That restored the moved document, but a backup that followed the deletion no longer superseded the earlier
backup: restoring both into an empty site left a document of case A.

**Fix.** A separate mark keeps the origin of each possibly stale row that a case deletion removes. A backup that supersedes that origin restores its document,
unless its own case is deleted too. A later put without a flag gets that backup's flag. Any other delete removes the mark.

**Cost.** After a loss, a lookup for each document of a deleted case, and one more key for each delete.

**Tests.** `test_restore_recovers_a_document_that_had_left_a_deleted_case` and
`test_case_deletion_at_a_stale_shard_spares_the_documents_that_had_left_the_case` in `tests/backup/test_repeated_writes.py`.
