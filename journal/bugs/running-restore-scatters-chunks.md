# A running restore scattered the chunks of long records

**Found by** a tester.

**How it showed.** After a restore of 600 records of 400 chunks, a search with `group_by` and `k=1000` got `limit_exceeded`.

**Cause.** The import cut entries at 256 chunks, and four were in flight. A grouped search excludes a record by its consecutive rows.

**Fix.** An entry holds whole records. A frame can still cut its first and last record, so those are sent alone, before and after the others.
One entry in flight was rejected, because it would serialise the embedding of every restore.

**Cost.** An entry can be as large as a put. Records that 0.2.0 scattered stay so, also through a backup, until they are put again.
A grouped search notices that by the ids at the record's ends, and then hashes the shard's ids to exclude it (`test_record_whose_chunks_an_earlier_restore_has_scattered_is_excluded`).

**Test.** `test_import_gives_each_record_consecutive_rows` in `tests/backup/test_partial_restore.py`.
