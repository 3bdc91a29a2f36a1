# From 600 to 1,800 queries/s on one machine

This continues [cold-wake-ups.md](cold-wake-ups.md). The gains of the model and of the scan are in
[hashed-encoder-training.md](hashed-encoder-training.md) and [scan-cost.md](scan-cost.md). Runs are single, on seed 1 and
beside 3 to 8 cores of other work, unless stated otherwise.

## What a wake-up costs

A pointer chase over 500 pages takes 9 ns per step when warm, 35 ns after a sleep of 0.1 ms, and 273 ns after one of 8 ms.
So other tenants empty the caches within one batch window, and an idle node pays 380 us per wake-up. The same arithmetic
loop took 0.42 to 0.79 s on different vCPUs.

Comparing runs was useless at this noise. Rows marked A/B gave a change to half of the sites within one run.

## Options

| Change | Effect by itself | Kept |
|---|---|---|
| Merge a turn's batches into one scan, and read foreign sockets every 8 ms | At 1,000 queries/s, nodes 17.5 to 17.0 and 14.5 ms per query in two runs. Less than hoped: see the next row. | Yes |
| A node that merges does not count its wait for a core as utilization | That wait made gateways spread over three nodes, which undid the merging and raised the wait. At 1,300, nodes 15.4 to 13.0 ms. | Yes |
| Node's read interval 8 to 16 ms | A/B: first nodes -16% | 15 ms |
| Gateway's read interval 3 to 15 ms | A/B: gateways -13%, at a cost in latency | 5 ms |
| Batch window 30 to 40 ms, and local shard hedges after 3 ms instead of 10 | Together, at 800: gateways 4.3 to 3.7 ms per query, p99 103 to 75 ms. The earlier run had the A/B intervals above. | Yes |
| No site hedges while over four sites are late | At 2,500, extra site requests fell from 3.8-6.1% to 0.8%, and p99 from 338-497 to 174 ms. A new scan and direct writes came in the same run. | Yes |
| Three and two gateways at the two busiest sites | One gateway with 570 queries/s took 240 to 350 ms in bursts, against 90 to 160 elsewhere. With three, that gap closed. | Yes |
| Periodic tasks on a common timer grid | Idle servers 1.48 to 1.35 cores | Yes |
| Scans over 8 ms divided among threads | Not measured alone; it is for large sites | Yes |
| Heap collapsed into huge pages | A/B: 0 to -4% | No |
| Debian's profile-guided CPython | A/B: -4 to -5%, although it is 28% faster in a warm loop. So the interpreter waits for memory. | No |
| Gateway's whole loop sleeps for 14 ms between turns | A/B: gateways -18%, with 2 to 3 times fewer wake-ups. It would delay every route and hide that from the metrics. | No |
| Collector threshold of 10,000 | No gain seen | No |

The fixed minimum decides the shard hedge delay, and twice the typical service time decides the site hedge delay under load.
We did not run a purely fixed site delay against it.

## Spikes of a migration

All of them were 160 processes doing the same small thing at once.

| Spike | Cause | Fix | Before and after |
|---|---|---|---|
| Cutover | 40 sites adopted the record together, reruns waited for another window, and version probes were not merged | Nine sites adopt at once and the others in turn; reruns leave at once; probes merge | p99 of those 10 s: 264 ms at 1,000 queries/s; 67 to 175 ms in six later runs at 1,800 to 2,400 |
| Start of the backfill | 80 workers imported their modules together. Idle-class threads took 8 cores, and still slowed the searches. | A worker starts in a job slot, and builds start over 12 s | At 2,400: p99 1,399 ms in those 5 s, then 113 and 156 |
| Backfill | Paced jobs had 45 rows, and cost mostly wake-ups | 256 rows | Not isolated |
| End of the backfill | Probably four builds of four threads each, and unpaced segment copies. Seen in one of two runs, which was not profiled. | One thread below a million rows; copies at 20 MB/s | Not seen in the two later runs, which were at lower rates |

Our first suspect for the cutover, page faults in the new index, was wrong.

## Runs with a migration

| Seed | Queries/s | p50 / p99, ms | Around the cutover | Misses | CPU ms per query | State |
|---|---|---|---|---|---|---|
| 1 | 800 | 52 / 1,302 | 364 | 816 | 24.6 | Merged batches |
| 1 | 1,000 | 49 / 127 | 264 | 29 | 17.3 | New training recipe |
| 1 | 2,000 | 55 / 1,337 | 131 | 1,564 | 11.0 | Adoption in turn, new scan, more gateways |
| 1 | 2,400 | 54 / 576 | 110 | 0 | 9.6 | 15 ms interval; no other work from here on |
| 2 | 2,400 | 52 / 942 | 67 | 282 | 9.1 | Build start spread |
| 2 | 2,400 | 54 / 133 | 120 | 0 | 9.9 | The same |
| 2 | 2,000 | 53 / 124 | 175 | 0 | 11.1 | e843eb3: builds in one thread |
| 2 | 1,800 | 52 / 77 | 71 | 0 | 11.4 | The same |

The last fix was prompted by a run on seed 2, so that seed is not wholly unseen. Without a migration, 3,000 queries/s had a
p99 of 117 ms on seed 1 and 154 ms on seed 2.

## Roofline

At 3,000 queries/s without a migration the servers use 21 to 22.5 cores, for about 28,000 exchanges/s.

| Part | Cores | Floor |
|---|---|---|
| Gateways: about 125 us per exchange, 0.65 ms per query, and wake-ups | 7.2 | Kernel and TLS are about 35% of it |
| First nodes: scans | About 3.5 | 1.9 in the index benchmark at batch 30 |
| First nodes: exchanges, own site's documents, writes | About 6 | Kernel and TLS are about 25% of it |
| Other nodes: hedges, replication, 0.7 idle | 4.3 | Not measured alone |

A migration adds about 4 cores, and the bursts need about a quarter of the machine free. So 3,000 needs about 5 cores less.
We are about a factor of two above the floors, and the difference is the interpreter: 44% of all samples, spread over some
75 calls per exchange and side. A native exchange path might save 2 cores, by an estimate from call traces. It was not built.

## Overload

At 3,600 queries/s nothing was refused. Admission judges the time from a dispatch to the replies, and limits the searches
that a gateway has read. We suspect that the backlog was in front of that, in sockets and handshakes, but did not trace it.
