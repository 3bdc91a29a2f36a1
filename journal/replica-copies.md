# What a moved replica copies

## Problem

A move took a snapshot of the database and copied the vectors, but spent most of its time on index segments:

- A segment spans all shards of a node. After a resize no node had the new node's shards, so it built its own.
- A node that gained or lost a shard discarded its segments, and scanned all rows exactly until a build had finished. Nodes restart in turn, so those builds add up.
- A spare that could have copied a segment built one, because its first shard's vectors were complete before its other shards had arrived.
- The background budget applied at the receiver, which has no searches. Its sources sent at full speed through their event loops.

## Options for segments

| Option | Verdict |
|---|---|
| One segment per shard | Moves freely, but a search scores the centroids once per shard. Not built. |
| Keep other shards' postings in the file | No conversion, but their codes stay on a node that no longer sees their deletes. Not built. |
| **Select the postings of the new shard set, and keep the codebook** | Chosen. Lists are already sorted by shard, so it is one gather. The hits of the kept shards are identical. |

The codebook was trained on other shards' rows too. So such a segment is marked as outdated: a background merge replaces it, and an erasure waits for that.
This costs each node one build *after* the move, where equal nodes used to share one build during it.

## Results

One site of 470,000 documents and 8 shards, with 100 searches and 20 puts per second: `python -m benchmarks.moves DIR repair 6 3 --documents 500000 --search-rate 100 --put-rate 20`.
All processes shared four cores of a busy machine, so the latencies are rough. No search or put failed.

The builds ran alternately, three times each. Both pace snapshots; only the new one paces vectors and segments at their source.

| Step | Duration before, s | After | Search p99 before, ms | After | Slowest put before, s | After |
|---|---|---|---|---|---|---|
| A spare takes over | 42.5, 40.2, 37.8 | 20.1, 17.7, 16.0 | 31, 32, 34 | 52, 89, 41 | 0.33, 0.34, 0.36 | 0.35, 0.33, 0.36 |
| 3 to 6 nodes | 53.5, 57.5, 47.5 | 28.0, 27.4, 27.0 | 59, 56, 43 | 92, 65, 73 | 0.73, 0.78, 0.38 | 2.3, 2.3, 2.2 |
| 6 to 3 nodes | 85.0, 89.7, 86.6 | 45.6, 55.1, 51.3 | 35, 36, 37 | 57, 77, 89 | 0.53, 0.37, 0.73 | 1.3, 2.4, 2.4 |

**The latencies got worse.** The earlier moves spent half their time waiting for a build at idle priority, which dilutes their percentiles, but I did not separate the stages.
The slow puts probably come from restarts that now follow each other within 2 s: a restarted leader makes its first puts barriers, which wait out the next node's lease.
Pacing lengthened the vector stage from 0.5–2.2 s to 3–6 s. Four shared cores cannot show whether it protects searches.

The repair gains only from waiting for all shards, and the return to three nodes only from keeping segments. The growth to six uses both, and the copy from a larger node.

## Distance to the limit

A node holds 0.37 GB of documents and vectors, which the disk writes in 0.2 to 1.2 s. The copy takes 10 times as long or more:

| Stage | Cause |
|---|---|
| Documents | A learner awaits the demotion of a dead voter, up to 15 s after its death. The source verifies each snapshot at 2 µs per key, once per learner. |
| Vectors | The budget starts at 8 MiB/s per source and rises by a quarter every 0.5 s, so a short copy never reaches its limit |

Term segments are rebuilt from the documents, at the same time as the vectors are copied.

## Nodes that gain shards

In a move from 12 to 3 nodes with 280,000 documents, the third node restarted only after 26 s, and the move took 51 s. Two causes:

| Cause | Change |
|---|---|
| A node built one segment of all its rows | It appends a voter's first segment as a further level, with an empty range for its own shards. If no copy fits, it builds only the new shards. A merge follows in the background. |
| Its voters counted as unready until then, so the next node could not restart | A voter's readiness ignores the node's learners |

The first version copied from the voter that served most of the new shards. That was soon the first node to gain them, whose first segment lacks them, so the others built after all (59 s, with a round).
The source is now the voter that hosts the fewest shards. The three new replicas of a shard also asked the same voter, and shared its budget: at 5M documents the segments ended 34 s after the vectors. They now start at different voters.

A learner's term index is now built within the background budget, because a node that gains shards serves meanwhile. **That lengthens a shrink:** the terms end last, at 78 of 82 s with 4M documents, and at 88 of 93 s
with 750,000 on four busy cores. Its gain in latency was not measured alone. A learner also votes only with at most 16,384 pending rows, not 65,536.

## Puts during restarts

100,000 documents, 40 puts/s, on a busy machine. Each cell covers the moves 3, 6, 3, 6, 3. The first build ran twice, before and after the second and third.

| Build | Put p99, ms | Slowest put, ms |
|---|---|---|
| Before | 314 to 2,208 | 355 to 3,099 |
| A replica whose database was just opened is the last choice as a successor, because its puts are barriers | 320 to 439 | 325 to 876 |
| A leader also does not await a disconnected follower until its next reply | 217 to 353 | 327 to 506 |
| **Nor until it has replayed its log** | 50 to 110 | 186 to 394 |

Spacing the restarts by one barrier wait would also have avoided the barriers, but lengthens every move and rolling restart.

## Millions of documents

`docs/how-to/resizing.md` has the figures. Two runs, on an idle 32-core machine:

| Documents | Move | Databases, vectors, terms and segments ended after | Done after |
|---|---|---|---|
| 5M, 13eb56e7 | To a spare | 30, 56, 76 and 64 s | 77 s |
| | 3 to 6 | 21, 36, 56 and 70 s | 93 s |
| 4M, with all changes | 3 to 6 | 18, 22 and 39 s; segments before the terms | 54 s |
| | 6 to 12 | 18, 21 and 36 s | 49 s |
| | 12 to 3 | 29, 39 and 78 s | 82 s |

The repair took 17 times the disk's limit (6.0 GB at 1.3 GB/s), and 25 times that of 10 Gbit/s. The term index bounds it: three threads index for 46 s after the last database has arrived. Copying term segments would
remove that stage, and is not built. The first run timed out during its move to 12 nodes.

**The first run's move to six nodes failed 1.7% of the searches, and the cause is not proven.** Up to 1.7M documents it did not recur. The new voters had up to about seven term segments per shard during the refill and one at their promotion, which rules that guess out.
The second run failed none, but differs in size, in the changes above, and in a limit on a node's Python threads, whose [competition for the GIL](scan-acceptance.md) stalls many-core nodes. The host had also withheld 359 core-seconds
from the first run, and 28 from the second.

On four cores of a machine with a load average of 50 to 65, moves from 3 to 6, 12 and 3 nodes with 750,000 documents failed none of 18,799 searches and 3,692 puts, in one run. With 940,000 documents and 300 searches/s on that machine, before the pacing,
the move to 3 nodes had failed 719 of 12,899. With a round and a cutover, moves of 280,000 documents to 6 and to 3 nodes failed none of 10,197.
