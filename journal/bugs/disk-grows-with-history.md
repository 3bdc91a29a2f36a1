# Disk and memory grew with every put, despite erasure (a remainder is open)

**Found by** an independent test of the known limits.

**Symptom.** After 20,000 unchanged documents were saved 20 more times and an erasure ran, `indexes/` had grown from 6 to 110 MB,
and anonymous memory from 44 to 55 MB.

**Cause.** Each put takes a new row. Erasure wrote zeros over dead vectors, which frees no block, and the row table kept every id.

**Fix.** After zeroing, a pass punches holes wherever a block of vectors or checksums holds only dead rows. It empties the dead
rows' ids in the database, and rebuilds the id arrays in memory once they exceed a quarter of the live rows. Loading a segment no
longer reads the holes. The first pass after an upgrade covers all earlier rows.

| MB, after an erasure and a restart | One load | 21 loads |
|---|---|---|
| `indexes/` | 6.2 | 6.2 |
| `documents/` | 2.4 | 4.2 |
| Anonymous memory | 46 | 53 |

**Rejected.** Skipping identical puts would stop `revision` from increasing, and would not help changed ones.

**Cost.** About 8 µs for each dead row of a single put. A block with one live vector stays allocated.

**Open.** A dead row keeps its offset and checksum in memory, 12 bytes, and its number in the database, about 5. Each write keeps
its [idempotency key](expired-key-undoes-delete.md). Freeing the rows needs renumbering, which was not tried: revisions, log
entries, vector files and all segments refer to row numbers. Releasing the pages of dead rows' offsets was rejected by reading: listings and the chunk index
slice the ids across dead rows, and it would leave the checksums and the keys.

**Test.** `tests/erasure/test_dead_rows.py`. The remainder is `test_row_table_does_not_grow_with_unchanged_puts` in
`tests/known_issues/test_storage.py`.
