# A put before a site's second restore misses the backup's private flag

**Found by** an independent test of restores.

**Symptom.** After a first restore, a document was edited without a flag, made private and backed up. The disks rolled back to before the flag,
and it was edited again. After the second restore, another bank's search returned it, and nothing warned. 308960d does the same.

**Cause.** `mark_assumed_flags` keeps a live document's mark. The first edit stored the first backup's origin, which precedes no backup of
another generation, so `has_assumed_flag` is false. The count of unknown order reads only the row's origin.

**Fix.** A restore applies the private flag unless the mark is proven up to date.

**Cost.** With an unknown order, an older backup can make such a document private although it had been shared since.

**Test.** `test_put_before_a_second_restore_gets_the_private_flag_of_the_backup` in `tests/backup/test_restore_order.py`.
