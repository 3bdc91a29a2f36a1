# The term index of large documents was never saved

**Found by** an independent stress test. With 900 statements of 60 kB, `terms/` stayed empty, each node held 618 MB of heap, and a
rolling restart peaked at 5 GB per node and failed 23 of 168 searches.

**Cause.** A segment was saved only from 1,024 rows, which the limit on a merge's size kept such segments from reaching.

**Fix.** A segment is also saved from 1 MiB. In one run of the same case, the heap was 111 MB, the peak 840 MB, and none of 465
searches failed.

**Left as it is.** A node without segment files, as after a replacement, still indexes 1,024 stored rows at a time, whatever their size.

**Cost.** More and smaller files are written while large documents are loaded.

**Test:** `test_index_of_a_few_large_documents_survives_a_restart` in `tests/terms/test_shard_terms.py`.
