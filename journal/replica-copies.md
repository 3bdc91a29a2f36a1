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
| Segments, when a node gains shards | It still builds one segment of all rows. Appending a peer's segment as a further level would avoid that. Not built. |

Term segments are rebuilt from the documents, at the same time as the vectors are copied.
