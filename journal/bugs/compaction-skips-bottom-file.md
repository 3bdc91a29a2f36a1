# An erasure pass failed, because RocksDB skipped a file

**Found by** [the second 400M series](../the-400m-tail.md): one pass failed with `error_count=0 and remaining_files=['/000752.sst']`.

**Cause.** A bug in RocksDB 9.8.4. With `kForceOptimized`, `CompactionPicker::CompactRange` takes the first run of bottom files that are older than the compaction. It then looks for further old files
in the list that it has just shortened, and finds none. So of an old, a new and an old file, it leaves the third. A range has three bottom files once earlier ranges have moved the files' bounds.

The skipped file can hold a deleted value beside its tombstone. The pass's own check caught that, so no receipt was false.

**Wrong guesses.** Trivial moves, concurrent automatic compactions, and the worker's read-only opening. That the node had been a spare did not matter.

**Fix.** If files remain without an error, the range is compacted again with `kForce`, and checked again. With files of 64 KB and a concurrent writer, 85 of 8,246 ranges failed before, and none of 8,434 after.

**Cost.** About 1% of the ranges are written twice. Using `kForce` at once would do that to every range with a deletion.

**Test.** `tests/erasure/test_compaction.py::test_bottom_file_after_one_that_the_range_has_just_rewritten_is_compacted`.
