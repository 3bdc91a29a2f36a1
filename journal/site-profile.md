# One large site

## Setup

The `site` profile with 8M documents instead of 30M: they take 24 GB, and the machine had about 43 GB free. Other
work ran on the same 32 cores throughout, at a load average of 10 to 36 with ours. Every cluster figure is from a
single run, with 4 gateways, both stall models and 3,000 queries/s. A node of a 3-node site searches all 8 shards
itself; a node of an 8-node site has 3 and asks its peers for the rest.

## Searches on 3 nodes

| Run | Change | Result |
|---|---|---|
| 1 | None | 87% over 100 ms or refused. The round had not ended after 93 s; stopped. |
| 2 | Scans leave a busy event loop (`node/loop_load.py`), and documents are read outside the GIL | 73%. The round had not ended after 106 s; stopped. |
| 3, 4 | Counters added | No result: a mistake in them broke the nodes. |
| 5 | Counters corrected; no migration | 55%; stopped after 20 s. |
| 6 | The apply budget below; no migration, 20 s | 0.10% refused, p50 94 ms, p99 408 ms |

In run 1 the event loop spent most of its time in inline scans and in reading the hits' documents. A RocksDB
snapshot is read under the GIL, so a reader now uses one multi-get on the live database, and its snapshot only for
rows that were removed since. We did not measure the two changes of run 2 separately.

Run 2 had about 30,000 shard failovers per node in a minute, with nodes at 1.3 cores. We suspected garbage
collection and the frozen-clock rule, wrongly: the leases had simply lapsed, and followers were up to 80 entries
behind. A turn of the loop applied entries for 2 ms, however long the searches between turns took. A backlog now
gets as much time as other work took since its last turn, up to 50 ms.

Run 6 is not valid, and misses the p99 target by a factor of four:

| Measure | Value |
|---|---|
| Recall@10, 200 queries | 0.977; no promise was broken |
| Acknowledgement to searchable | p50 99 ms, p99 489 ms |
| Put | p50 442 ms, p99 960 ms |
| CPU ms per query | 3.4: nodes 2.5, gateways 0.8 |
| Index bytes per document and replica | 308 |

## Searches on 8 nodes

One run with a migration, at a load average of 33 to 65. It began 6 s after the bulk load, because an index reports
ready for 2 s after a write whatever its tail; the driver now pauses first. The round committed after about 60 s, and
the backfill took about 4 minutes. We stopped the run after 390 s, while the nodes were still building, so it has no
report and its responses were not checked.

From 100 s on, when the first segments existed, 92% of the queries were over 100 ms or refused, with nodes at 1.7
cores each. Scan threads had 433 samples in document reads against 172 in scans. Every node reads the documents of
its own top k before the merge, so spreading the shards multiplies those reads by about three. Reading them after
the merge is the next thing to try.

Spreading loaded faster and searched worse, but the runs differ in machine load and in the migration, so they do not
isolate the trade-off. **No run completed a migration at 3,000 queries/s,** and we did not search for a lower rate
that passes.

## Bulk load

7.9M documents through the API, onto disk. The target of 100,000 documents/s was missed.

| Nodes | Loader processes | Documents/s | Load average |
|---|---|---|---|
| 3 | 8 | 45,100 | 15 to 22 |
| 8 | 16 | 85,900 | 19 to 43 |

On 3 nodes the GIL was held in 75% of the samples: 64% of that by the event loop and 27% by the term index's
threads. The profile is flat. Its largest entries are decoding documents for the term index (15%), the RocksDB
write (9%) and filling its batch (5%). We changed nothing. Not tried: entries of more than 256 documents, and
decoding for the term index in C.

## Re-embedding and indexing

500,000 documents on 3 nodes without queries or a rate limit, from the commit of a round until every node was ready.
The cost covers all three replicas. The last column is an **extrapolation**, linear in core-seconds; the target is 15.

| Load average | Seconds | Core-seconds: nodes, workers | µs per document | Minutes for 30M on 4 cores |
|---|---|---|---|---|
| 40 to 60, so the backfill paced itself | 83 | 14.8, 45.5 | 121 | 15.1 |
| Falling from 39, after our other cluster stopped | 11 | 8.7, 39.8 | 97 | 12.1 |

## pgvector

`benchmarks.index.peers` on 500,000 vectors and 320 queries, in one run. The native index had a recall@10 of 0.981,
306 bytes per vector and a build of 14.5 µs per vector. Builds of pgvector used 4 processes.

| Peer | Setting | Recall@10 | Peer / native CPU ms per query, alternated | Build |
|---|---|---|---|---|
| Fast-scan, √n lists per shard | 69 probes, depth 40 | 0.981 | 1.44 / 0.14, 1.20 / 0.11, 1.22 / 0.12 | 19 µs per vector |
| Fast-scan, 4√n | 148 probes, depth 40 | 0.983 | 1.44 / 0.14, 1.48 / 0.09, 1.61 / 0.10 | 39 µs per vector |
| IVFFlat, √n lists | 134 probes | 0.982 | 42.3 / 0.15, 42.8 / 0.12, 43.3 / 0.09 | 12 s |
| IVFFlat, 4√n | 292 probes | 0.982 | 22.1 / 0.11, 19.1 / 0.12, 22.3 / 0.12 | 104 s |
| HNSW, M=16 | `ef_search` 1,000, the maximum | 0.962 | 18.4 / 0.16, 17.5 / 0.14, 17.6 / 0.10 | 94 s |

IVFFlat was still improving with more lists, and HNSW with M=32 was not run, so pgvector's best may be lower.
