# Replacing a row is not atomic

**Found by** an independent test of the known limits. Two concurrent loads both exited with 0 and left mixed or missing
chunks. A killed load leaves a mix too.

**Cause.** A row's chunks are on several shards, and are written by several requests.

**Fix.** Each load reads its rows back, and rejects those that differ. The load that writes last sees the final state,
so both exit with 0 only if the row is whole. Unreadable input now lets the batches in flight finish.

**Options and limits.** Writing again on a mismatch could undo a concurrent delete. **Still open:** the interrupted
load. The documented ids `ID#N` determine the shards, and shards share no log, so no order of writes helps; it needs a
commit across shards that searches respect. Repeating the load repairs the row.

**Cost:** one more lookup per batch, and a read of each chunked row. **Test:** `tests/loading/test_row_replacement.py`,
with an expected failure.
