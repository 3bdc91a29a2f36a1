# Replacing a row is not atomic

**Found by** an independent test of the known limits. Two concurrent loads both exited with 0 and left mixed or missing
chunks. A killed load leaves a mix too.

**Cause.** A row's chunks are on several shards, and are written by several requests.

**Fix.** Each load reads its rows back, and rejects those that differ. The load that writes last sees the final state,
so both exit with 0 only if the row is whole. Unreadable input now lets the batches in flight finish.

**Options and limits.** Writing again on a mismatch could undo a concurrent delete. **Still open:** the interrupted
load. The documented ids `ID#N` determine the shards, and shards share no log, so no order of writes helps; it needs a
commit across shards that searches respect. Repeating the load repairs the row.

**Attempts.** Two other orders of requests were built. Each ran against the kill of a real load, and against an interruption after every
write but the last, for all replacements of 1 to 4 chunks by 1 to 4 others.

| Order | Killed load, 50 rows | Interruptions: mixed, incomplete, whole |
|---|---|---|
| Present: further chunks, deletes, first chunks | 48 mixed | 28, 6, 0 |
| Deletes, then all chunks in one request | 48 mixed, 2 truncated | 18, 16, 0 |
| Delete all further chunks, put the first, put the others | 50 whole | 0, 58, 0 |

The third passes only because the kill follows its last request. It truncates rows instead of mixing them: in 40 of 58 interruptions of a
row that changed at most at its end, text common to both versions was missing. Searches would miss that text during every ordinary
reload too. The present order loses it in 0 of 34, so it stays.

**Proof for the loader.** Let `ID` and `ID#2` both change, on two shards. Each shard commits by itself, so after the first commit that touches
one of them, the row is neither version, and the loader or gateway may die then. Staging under other ids only postpones that commit, since the final ids are
documented. A fix needs a row's chunks on one shard, which moves stored chunks, or a commit record that every search reads from another shard. Neither was built.

**Cost:** one more lookup per batch, and a read of each chunked row. **Test:** `tests/loading/test_row_replacement.py`,
with an expected failure.
