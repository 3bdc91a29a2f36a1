# The newest backup leaves a document whose case was deleted before it

**Found by** an independent test of restores.

**Symptom.** A case was deleted between a loss and its restore, and the site was backed up. After another loss, restoring the older and then the newer backup left the case's documents, without a warning.

**Cause.** The first restore writes the deletion's tombstone with the older backup's position and no `write_term`. In the newer backup its `source` equals the restored row's position, and `_is_older` requires a strictly later one.

**Fix.** Such a tombstone deletes a row that came from its source. Recording the deletion's generation as `write_term` was rejected: it would also supersede a backup
which proves that the document had left the case. In six timelines of the tester's model, 12 to 48 revived ids of 2,401 became 0.

**Test.** `test_backup_keeps_the_result_of_a_case_deletion_that_preceded_a_restore` in `tests/backup/test_restore_origins.py`.

**Open.** An origin names only the last backup. If the newer backup is itself restored and backed up, that third backup's tombstone no longer names the first.
Restoring the first and the third left 24 of 343 ids, and restoring the second then deleted them. A fix needs the first source in every origin; it was not attempted.
`test_case_deletion_before_a_restore_applies_without_the_intermediate_backup` in `tests/known_issues/test_restore_order.py` shows it.
