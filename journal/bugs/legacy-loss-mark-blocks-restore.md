# A restore skipped a case that had been deleted before the backup

**Found by** an independent test of the fixes to loss detection, which caused it.

**Symptom.** An upgraded site had once been closed. A case was deleted, loaded again and backed up. After another loss, the restore skipped its 22 documents.

**Cause.** A shard that is written during such a closure marks its case deletions with generation 1, while its backups keep generation 0 and so looked older.

**Fix.** Those marks count only against an earlier release's backups. It costs nothing.

**Test:** `test_case_deletion_without_a_generation_spares_later_backups` in `tests/backup/test_second_loss_cases.py`.
