# A restore deletes a document that both the site and the backup hold

**Found by** an independent test of restores. New in 1464b94 with dbbede2.

**Symptom.** A shard lost a document's move to another case, the former case was deleted, and a restore recovered the document.
After a second loss, the restore of the next backup deleted it. The tester's model lost 4 to 6 of 2,401 ids in three timelines.

**Cause.** The recovered row had the first backup's origin, but its id kept the case deletion's tombstone of a later generation. The next backup held both.

**Fix.** A restore removes the tombstone of each id that it saves. The three timelines lose nothing. Giving the tombstone the row's origin was
rejected: for a backup of an earlier release it would equal a case deletion's (`newer-backup-omits-case-deletion.md`).

**Cost.** One RocksDB delete for each restored document; not measured.

**Test.** `test_backup_keeps_the_result_of_a_case_deletion_that_preceded_a_restore` in `tests/backup/test_restore_origins.py`.
