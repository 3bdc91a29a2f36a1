# A slow backup held an erasure beyond its deadline

**Found by** an independent test of the manual's caveats. While a client read a backup slowly, a deleted text was on disk at twice `erasure_deadline_s`.

**Cause.** The pass waited without a limit for the table files that the backup's view keeps.

**Fix.** A quarter of the deadline after its start, the pass closes the views that it waits for. A limit on every backup's age would also have ended backups that delay nothing.

**Cost.** Such a backup fails with 409, by default after six hours.

**Test:** `test_backup_that_would_make_an_erasure_overdue_is_ended` in `tests/erasure/test_obstacles.py`.
