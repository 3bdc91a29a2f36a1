# A case deletion before a restore loses a document of another case

**Found by** an independent check of the promises. Release 4c9f90c has it too.

**Symptom.** A document moved from case A to case B, and a backup followed. The shard then continued from a replica that had missed
the move. After `delete --case A` and `backup restore`, the document was absent, without a report.

**Cause.** The deletion selects the stale row by its outdated case. Its tombstone has the present generation, which no backup supersedes.

**Attempt.** After a loss, the tombstone of a case deletion kept its row's origin, so that the mark of the deleted case decided.
That restored the moved document, but revived deleted ones. A backup that followed the deletion no longer superseded the earlier
backup: restoring both into an empty site left a document of case A, which the present code deletes.

**Still open.** The tombstone needs two origins and its case: the deletion's origin against a backup's document in that case, and the row's
against one in another case. Backups would have to carry all three. That was not built.

**Test:** the expected failure in `tests/known_issues/test_stale_case_deletion.py`.
