# The worker wrote into a live database

**Found by** a tester who read the [local backfill](../local-backfill.md), before any release had the fault.

**How it showed.** Each job truncated and rewrote `rocksdict-config.json` in the shard's database. No damage was observed.

**Cause.** rocksdict creates the directory and writes that file at every open, even a read-only one. An open with explicit options does not depend on the file's content.
But a job could create the file, or the directory, while the node removed the shard.

**Fix.** The worker opens a temporary directory of symbolic links to the database's files, and removes it once they are open. So it no longer leaves the `CORRUPT` marker either:
after a failed job the shared backfill takes over, in which the node reads its database itself.

**Cost.** None that we could measure: an open took 1.3 ms either way, and none of 3,045 failed beside a writer that paused 50 ms between flushes. A node without a writable `$TMPDIR` uses the shared backfill.

**Test.** `test_foreign_reader_writes_nothing_into_the_database` in `tests/storage/test_database.py`.
