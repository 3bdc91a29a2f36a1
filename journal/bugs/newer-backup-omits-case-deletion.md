# The newest backup leaves a document whose case was deleted before it

**Found by** an independent test of restores.

**Symptom.** A case was deleted between a loss and its restore, and the site was backed up. After another loss, restoring the older and then the newer backup left the case's documents, without a warning.

**Cause.** The first restore writes the deletion's tombstone with the older backup's position and no `write_term`. In the newer backup its `source` equals the restored row's position, and `_is_older` requires a strictly later one.

**Fix.** Such a tombstone deletes a row that came from its source. Recording the deletion's generation as `write_term` was rejected: it would also supersede a backup
which proves that the document had left the case. In six timelines of the tester's model, 12 to 48 revived ids of 2,401 became 0.

**Test.** `test_backup_keeps_the_result_of_a_case_deletion_that_preceded_a_restore` in `tests/backup/test_restore_origins.py`.

## Longer chains

**Symptom.** If the newer backup was itself restored and backed up, restoring the first and the third left the case's documents.
With one more backup, ordinary deletes were omitted silently too, and edits with an "unknown order".

**Cause.** An origin named only the last backup, and a case deletion's tombstone dropped its document's origin.

**Options.** Keeping only the first source loses the order against the backups in between. A check on real processes applied every
combination of six operations in four phases to 1,296 ids, and restored two backups of the chain:

| Origins | Revived ids |
|---|---|
| The last source | 86 |
| All sources | 58 |
| A case deletion also keeps its document's sources | 44 |
| It also keeps `write_term`, whose absence had marked it, and has the flag `is_case_deletion` | 0 |

**Fix.** The last row. Every comparison now uses all sources. Eleven orders of restores into a rebuilt site ended in the expected state.

**Cost.** About 20 bytes per id for each restore through which its state has passed, in the shard and in backups. Origins have a new encoding; no release wrote the former.
Restoring a backup of outdated restored state after a newer one changes nothing, but still reports an unknown order.

**Tests.** `test_newest_backup_of_a_chain_supersedes_the_oldest` and `test_case_deletion_before_a_restore_applies_without_the_intermediate_backup`
in `tests/backup/test_restore_origins.py`.
