# A resize promoted replicas without a term index

**Found by** a tester. The memory use was known from [an earlier bug](large-documents-term-index-not-saved.md).

**Symptom.** With 9,000 documents of 100 KB, every term search got 503 for 3 to 5 s near the end of a resize. A replaced node read 1,024 such documents for one build.

**Cause.** Both limits counted rows. A learner was ready with 16,384 unindexed rows, here its whole shard, and a search first indexes those.

**Fix.** The store keeps no sizes, so a copied row counts as arbitrarily large until it has been read.

- A learner is ready, and a returning node is preferred again, only when no stored row is unindexed, and the new rows are below 6 MiB.
- A build ends within a part once it has 2 MiB. Each read is sized by the previous one.
- The last build's bytes per row estimate the rest. Above 64 MiB, the replica leaves term searches to its peers.

**Rejected.** Sampling records reads the disk on the event loop. A shard's mean size from RocksDB's statistics misses a run of long documents among short ones.

**Cost.** One run each, on a busy machine:

| Stored rows | Thread's CPU time, s | Peak memory, MB |
|---|---|---|
| 2,000 of 100 KB | 0.7 to 0.8 | 358 to 165 |
| 400,000 of 400 bytes | 1.9 to 2.1 | 344 to 346 |

That time omits the niced native thread. A move now includes the whole term build: the tester's script passed in 180 s instead of failing in 102 s, at a load average of 60 to 100 on 32 cores.
An earlier run, during which the source was being edited, exceeded its 200 s for the resize.

**Tests.** `tests/terms/test_stored_rows.py`, and `test_learner_with_unindexed_long_documents_is_not_ready` in `tests/placement/test_moves_during_builds.py`.
