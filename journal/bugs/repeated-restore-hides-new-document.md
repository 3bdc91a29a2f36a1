# A repeated restore makes a later document private

**Found by** an independent test of restores. A regression of dbbede2 and 1464b94.

**Symptom.** A private document's case was deleted before the restore. A new document under its id became private when the restore was repeated.

**Cause.** At a rebuilt site, `has_assumed_flag` ignored a tombstone that a restore had written. At a stale shard, the `_CASE_MEMBER` mark kept the stale row's origin after the restore.

**Fix.** That tombstone's origin is compared with the backup, as a mark's is. A restore advances the mark to the origin of the backup's document or tombstone.
Removing the mark was rejected: a still newer backup may prove that the document had left the case. In the tester's model, 19 and 10 wrongly private ids became 0.

**Test.** `test_repeated_restore_keeps_a_new_document_shared` in `tests/backup/test_restore_origins.py`.
