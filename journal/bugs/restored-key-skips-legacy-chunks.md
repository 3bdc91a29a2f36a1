# A retry under a restored key kept the row's legacy chunks

**Found by** a tester, from reading the code.

**How it showed.** A backup held a row's delete and, from a shard that was read earlier, its chunk. After a running restore, the client's retry got 200, and the chunk stayed.

**Cause.** A write's linked ids are stored under a key of their own, and an import restores only a marker for each key.

**Fix.** With that marker, the shard reports those of the write's ids that have a link.

**Cost.** None.

**Test.** `test_retry_under_a_restored_key_deletes_the_legacy_chunks` in `tests/backup/test_partial_restore.py`.
