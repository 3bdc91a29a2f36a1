# An upgraded database's MANIFEST kept deleted ids

**Found by** an independent test of upgrades and erasure.

**Symptom.** After the upgrade and an erasure's receipt, RocksDB's `MANIFEST` held ids that the earlier release had deleted.

**Cause.** That release's tombstones had the id as their key. The `MANIFEST` names the first and last key of each table file, also of removed ones.
Two more leaks were of this kind. RocksDB's info logs name the bounds of a manual compaction in hexadecimal, which a search for the id misses.
And a shard whose deletes had named only unknown ids has no dead row, so it was never compacted.

**Options.** Reopening the database would need every reader to stop. rocksdict has no call that replaces the `MANIFEST` of an open database.

**Fix.** `max_manifest_file_size=1` makes every flush and compaction write a new `MANIFEST`. A pass ends with a flush, waits until the former file is gone,
and removes the rotated info logs. No such tombstone bounds a range, and their conversion marks the database for compaction.

**Cost.** A small flush takes 8.1 and 10.4 ms instead of 2.6 and 3.8 ms (medians of two runs each, up to 300 table files, on a busy machine). Flushes run in the background.

**Test.** `test_erasure_removes_the_ids_that_an_earlier_release_deleted` in `tests/erasure/test_deleted_ids.py`.
