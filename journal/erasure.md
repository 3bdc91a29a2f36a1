# Erasure

**Problem.** After a delete, the canary test found the text in RocksDB's table files, and the vectors in the
columns of the active and the retired index. Before a flush, the text is in the shard logs.

Encrypting each document under its own key and destroying the key would avoid rewriting the tables, but the
keys would need erasing from the same kind of store, and every read would pay. It was not built.

## What a plain compaction leaves

Each of these is now a test in `tests/erasure`:

- With a RocksDB snapshot open, a compaction keeps the deleted value and moves it to the bottom level beside
  its tombstone. A pass waits for older snapshots, and forces the bottom level.
- An open iterator keeps replaced files on disk. A pass waits until they are gone.
- A database copied from a peer brings the peer's unerased files. Progress marks name the database copy.

Found by reading the code: a backfill job wrote its vectors without checking again that the rows were live,
so a delete during the job could put a vector back after the pass. And repeating `purge` jobs until none is
planned never ends under continuous deletes; one job planned after the pass began is enough.

`compact_range` in rocksdict releases the GIL: while 200 MB were compacted in 0.69 s, a Python thread that
slept 1 ms at a time was never delayed beyond 4.4 ms. So compaction runs in a thread of the node.

## Measured

On a shared machine with a load average of 40 to 60, a forced pass after deleting 1% took 0.27 s for 2,000
documents and 7.0 s for 100,000, where it ended with the segment rebuild. Straight after loading those
100,000, it spent the first 14 s in the term index and had nearly finished at 18 s. A benchmark run with
200,000 documents did not finish within its 130 s limit. Search latency during a large pass was not measured.
