# A restore leaves chunks of a private row shared (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** A row was loaded between a loss and `backup restore`. If a private row had grown, its new chunks stayed shared. If a
shared row had been shortened and made private, its former chunks came back shared.

**Cause.** The restore decides per id, not per row. It visits only the backup's ids, and the loader writes no tombstone for a
chunk that is lost.

**Fix.** None was tried, for lack of time.

**Expected failure.** `test_private_row_that_is_loaded_before_a_restore_has_no_shared_chunk` in
`tests/known_issues/test_recovery.py`.
