# The latency tail of a search at the gateway

This continues [where-the-time-goes.md](where-the-time-goes.md) and [flat-fan-out.md](flat-fan-out.md). A slow origin is in [client-hedging.md](client-hedging.md).

## Method

`benchmarks.gateway_load` on an idle 32-core AMD EPYC virtual machine with CPython 3.13, several instances side by side on their own cores, with every answer checked. Its stubs now
model a site under both stall models: pauses of nodes, delayed scans with the node's own hedges, backups, and waits of 3 to 6 ms for the audit record and of 2 ms for documents.
They have no queue and no slow host, so these figures are **what the design allows at best.** Runs with stalls have 40 sites and 250 queries/s for 30 s. Cells list three runs, in ms.

## What the design allows

| Part of a search that meets a stall | ms |
|---|---|
| The batch interval | 0 to 12 |
| A paused node 30 ms away: the round trip, the backup's delay of 12, and its service | 48 |
| A paused node 18 ms away, with a hedge instead: two round trips, the hedge's delay of 18, and its service | 60 |
| The slowest of eleven distant sites, without a stall | 39 |
| HTTP, encoding, sending, the merge and the audit record | 6 to 8 |

A delayed scan costs 1.5 ms, or 7.5 ms if the second replica is delayed too, so the pauses set the tail: 11% of the searches have one 30 ms away, and 11% have one 18 ms away.
That predicts a p99 near 80 ms, and near 68 ms if the second group gets backups. Each further ms of a site's typical service time adds about 3 ms, because the delay before the second attempt is twice that time.
So 100 ms allow a service time of about 16 ms, queueing included. What stands between is the sites' scans and queues, not the timing of attempts.

## Each change by itself

At d203ce6d, seed 11:

| Variant | p50 | p99 | CPU ms per query | Hedges; backups per batch |
|---|---|---|---|---|
| Unchanged | 50.4, 50.8, 51.1 | 86, 82, 81 | 2.2 to 2.4 | 0.1; 12 |
| Backups also at 18 ms: **adopted** | 50.3, 51.0, 50.5 | 72, 84, 73 | 2.3 to 2.4 | 0.08; 23 |
| A site hedge after 2 ms instead of 6, plus twice the service time | 49.9, 50.7, 51.0 | 75, 82, 84 | 2.2 to 2.4 | 0.2; 12 |
| Documents only after the merge, as before | 53.0, 52.5, 52.5 | 87, 85, 83 | 2.3 | |
| Each search starts its own audit block, as before | 51.0, 50.9, 50.8 | 84, 82, 88 | 2.2 to 2.3 | |
| No wait for the audit record: the most that an overlap could gain | 48.8, 48.6, 48.7 | 79, 84, 85 | 2.0 | |

At f607da68, seed 12, p99 was **72, 67 and 66,** and 82, 92 and 77 with the earlier backups. The backups cost the gateway 4% of its CPU time,
and a node now gets 0.57 backups per exchange instead of 0.3. They are not sent while admission is limited or searches wait for the event loop. Before, a lagging gateway measured longer round trips, and so sent more.

**The early fetch** reads the own documents that survive the nearer sites' hits, once the longest round trip has passed. It gains 2 ms at p50, the time of the read, for a second merge and, by calculation, 40% more reads.

**The audit record still does not overlap the round trip.** It names the own documents that the user read, which only the last site's reply decides. An earlier record could name only a superset, or would need a second one
for every search. The bound above is 2 ms at p50 and nothing at p99. We expected 3 ms from sharing one block among a batch's searches, and measured 0.2 on this disk; it stays because it replaced the screen's own copy of that logic,
and a child process now calls its parent once per batch.

## The garbage collector was the p99 at 500 queries/s

We suspected the limit of 16 searches per turn for the p99 at 1,000 queries/s. That was wrong: both builds saturate there. Without stalls, at d203ce6d:

| Variant | p99 at 500 queries/s | At 1,000 | Answers per second at 5,000 |
|---|---|---|---|
| c6df0b5 | 77, 76, 75 | 217, 181, 235 | All late |
| 16 searches per turn | 81, 76, 116 | 223, 267, 455 | 676, 1,016, 771 |
| 8 | 95, 78, 125 | 318, 177, 330 | 639, 748, 562 |
| 64 | 87, 122, 69 | 345, 616, 443 | All late |
| An interval of 24 ms | 112, 74, 78 | 236, 369, 347 | 722, 680, 684 |

The spread at 500 pointed to pauses. Each request was a reference cycle, through the function that prefetches its body, so 10,000 objects were collected every 0.7 s, in 7 to 28 ms. Without the cycle, a steady load starts no collection.
At f607da68, which also has the further backups and the next section's rule:

| Sites, queries/s | Commit | p50 | p99 | CPU ms per query |
|---|---|---|---|---|
| 40, 250 | c6df0b5 | 50, 51, 50 | 64, 63, 65 | 2.11, 2.17, 2.14 |
| | New | 47, 46, 47 | 55, 54, 56 | 2.43, 2.37, 2.39 |
| 40, 500 | c6df0b5 | 57, 58, 57 | 75, 74, 74 | 1.45, 1.45, 1.39 |
| | New | 49, 49, 48 | 58, 64, 57 | 1.55, 1.62, 1.51 |
| 40, 1,000 | c6df0b5 | 71, 88, 83 | 220, 330, 161 | 0.90, 0.95, 0.92 |
| | New | 52, 94, 54 | 102, 201, 120 | 0.92, 1.07, 0.95 |
| | New, with three clients and 600 connections | 77, 95, 84 | 188, 227, 183 | 0.97, 1.01, 1.00 |
| 200, 250 | c6df0b5 | 90, 88, 90 | 143, 140, 141 | 2.59, 2.59, 2.64 |
| | New | 86, 89, 87 | 123, 144, 129 | 2.80, 2.91, 2.84 |

**The goal of half the CPU time is missed: a query costs 2% to 15% more,** in batches that are a quarter to a half smaller, with twice the backups. A batch costs about 4.5 ms and a query 0.7. The interpreter has 62% of the time, and no function
has 7%; aiohttp and its handlers have about a quarter. A search route outside aiohttp would need a second copy of authorization and auditing. 200 sites also miss 100 ms: their interval alone is 44 ms.

## The batch interval amplified the sites' queues

On separate machines, with three sites of up to 9M documents per node, a typical search waited 10 ms for its batch at 1,000 queries/s, and 30 ms at 1,500, while the nodes were half idle. The interval was three times the queueing delay, including the wait
for scan threads. But a scan costs the same in any batch, and that wait grows with the size of the jobs. By calculation, this loop diverges once the scan threads are about half busy.

The interval now follows only the event loops' lag, which nodes report separately, and the encoder's queue. Its samples are clipped, so that one pause does not raise it. The stubs have no scan queue, so **the gain was not measured.**

## Machines

The earlier layout divided vCPUs by documents, but a set of three replicas costs about 2 ms per query at any size. `benchmarks/layout.py` now follows [the sizing guide](../docs/how-to/sizing.md): 3 vCPUs for every node, or 4 for its memory, and up to 13M documents.
That gives 54 sets instead of 65. 14.5M would give 50, but about 21 of 24 GB of disk, and a migration's peak is unknown.
