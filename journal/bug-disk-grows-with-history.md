# Disk and memory grow with every put, despite erasure (open)

**Found by** an independent test of the known limits.

**Symptom.** After 20,000 unchanged documents were saved 20 more times and an erasure ran, `indexes/` had grown from 6 to 110 MB,
and anonymous memory from 44 to 55 MB.

**Cause.** Each put takes a new row. Erasure writes zeros over dead vectors, which frees no block, and the row table keeps every
id.

**Fix.** None was tried, for lack of time. Punching holes would free the vectors; the row table needs renumbering. Skipping
identical puts would stop `revision` from increasing.

**Expected failure.** `test_index_size_does_not_grow_with_unchanged_puts` in `tests/known_issues/test_storage.py`.
