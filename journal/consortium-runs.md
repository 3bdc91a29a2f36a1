# The consortium profile on separate machines

Every run is listed, and each was made once. Current figures are in
[performance-consortium.md](../docs/performance-consortium.md).

## Hardware and caveats

154 virtual machines with 656 vCPUs (AMD EPYC, Zen 5; 4 GiB per vCPU; 24 GB of free disk each).

| Machines | vCPUs each | Processes |
|---|---|---|
| 60 | 5 | Sites 0-9, six nodes each, because a node's disk holds about 15M documents |
| 18, 36, 36 | 5, 4, 3 | Sites 10-15, 16-27 and 28-39, three nodes each |
| 3 | 2 | A coordinator and an etcd member, in three zones |
| 1 | 8 | The driver |

- The 48 gateways share the machines of nodes: five at site 0, three at site 1, two at sites 2 and 3.
- Only eight network zones were available. Seven hold five or six banks each and form a ring with round trips of
  5, 18 and 30 ms. Banks in one zone have no added delay. The eighth holds the driver, which would otherwise add
  a wide-area round trip to most queries.
- All traffic passes through user-space tunnels on the machines' own vCPUs. A TCP connection from the driver,
  with no added delay, took 4 to 6 ms. That is part of every latency here.
- Gateways sent score floors in every run. They have been turned off since, which may change recall and scan cost.
- The physical hosts were shared. Single machines lost up to 0.46 vCPUs to steal time, and sites of nearly equal
  size loaded at 29,000 and 43,000 documents/s. A query waits for the slowest of 40 sites.

## 40M documents

Eight rounds took 18 to 21 s each. All runs have both stall models.

| Run | Code | Queries/s | Result |
|---|---|---|---|
| 1 | Inline scans up to 2 ms | 3,000, with migration | Collapse: 343,631 of 343,632 queries slow or refused. Stopped after 111 s. |
| 2 | The same | 1,000 for 20 s | Collapse: 99.5% misses, nearly all partial |
| 3 | Event-loop limits | 1,500 for 30 s | p50 200 ms, 1.7% misses; no lease lapsed; 74 ms of CPU per query |
| 4 | The same | 600 for 95 s, with migration | p50 71 ms, p99 233 ms, no miss, recall@10 0.971, no broken promise; 102 ms of CPU per query, plus 74 in workers |

### The collapse

In run 1, four sites had no replica with a lease for as long as the load lasted, while half of their machines'
vCPUs idled. Their event loops were 80% to 94% busy. Scans were estimated below the 2 ms limit and ran inline, and
they took several times their estimate on these machines. A turn of the loop served the whole backlog of all
connections, so lease renewals came late. Each search then failed over to two peers in the same state and ended
in a confirmation per shard, which sustained the backlog: run 2 had 26,800 shard failovers and 13 lease lapses per
second. The gateways' admission control did not help, because 36 sites still met the minimum coverage.

Two changes went in together, so their separate gains are unknown:

- The inline limit halves while the loop is over 60% busy. A threaded scan is a callback, with no task and no
  routing of the local shards.
- A turn of the loop refuses searches after 100 ms.

At one and a half times the rate of run 2, shard failovers fell to 4,200 per second and the lapses to none.

### Six nodes cost three times as much as three

In run 3, site 0 (2.9M documents, six nodes) used 6.5 cores and site 10 (1.4M, three nodes) 2.0, with the same
documents per node. The placement minimised the overlap between nodes, as a simulation had recommended, so a
search needed about three nodes. Each of them scores its whole codebook and pays for two messages. Six nodes now
form two groups with equal shards. Sites 0-9 were provisioned again in that way before the large load.

### Where the tail comes from

Latencies in the last 25 s of run 4 have three modes:

| Latency | Share | Cause |
|---|---|---|
| 40-90 ms | 87% | Batch window, the driver's hop, 30 ms to the farthest zone, and one shard hedge |
| 90-130 ms | 11% | By arithmetic, a paused entry node at one of the 11 or 12 farthest sites: two round trips and 20 ms |
| 200-250 ms | 1% | A stall that was not hedged. Only the busier gateways show it, which points to their hedge budgets. |

## Loading 400M documents

Sites 10-39 kept their 40M share and loaded the rest. Every node's machine generated a part of its site's corpus.
All servers were restarted once during the load, and the loaders' retries covered that.

| | Result |
|---|---|
| All sites | 381M documents in 729 s |
| Site 0: 28.6M documents, six nodes | 43,200 documents/s |
| Site 10: three nodes | 22,900 documents/s. Most profile samples were in the term index and the encoder. |
| Indexing site 0, 14.3M rows per node | About 190 s and 42 core-minutes in all: 29 µs per row |
| Site 0, node 0 | 304 B of index, 473 B of documents and 127 B of term index per document |

The workers were suspended by hand after the first four minutes, so that each node built one large segment and no
intermediate ones. An unattended load does more indexing.

Builds had one thread. Assignment to lists now uses up to four: a worker ran at 3.6 cores for about 85 s, and then
at one core for about 100 s, for postings and calibration. One thread would have needed about 420 s by that sum; it
was not timed.

## 400M documents

| Run | Queries/s | Result |
|---|---|---|
| 5 | 1,000 for 25 s | Overload: p50 329 ms, 22% misses, most of them site 0. 188 ms of CPU per query. |
| 6 | 600 for 30 s | p50 92 ms, p99 416 ms, no miss. 189 ms of CPU per query: 178 in nodes, 11 in gateways. |

A scan of a node with 13.3M rows was estimated at 1.9 ms and took about 4 ms, by profile samples. There were no
major page faults, and the index was mapped with huge pages. The same kind of scan takes about 1 ms on the
development machine; a slower memory system in these virtual machines is a guess that was not tested. So at this
size the scans are the bottleneck, not the messages, and larger batches would gain little.

### Run 7: migration at 600 queries/s, records lost

Runs 7 and 8 tried a site-level hedge budget of 20% instead of 10%. No like-for-like comparison was made, so the
default is unchanged.

| Time | Event |
|---|---|
| 36-54 s | The round commits. |
| 303 s | The driver's last progress line: 74% of 182,923 queries were over 100 ms or refused. |
| About 310 s | The machine with site 28's first node and only gateway is lost, which was not planned. The driver blocks on that gateway's status. |
| 670 s | A new, empty machine starts in its place. It installs eight snapshots of 4.1M documents in 106 s, and the site is healthy within 260 s. |
| About 750 s | Site 0 is ready: about 450 s of embedding and copying, and 250 s of indexing. Five of its six workers used 45 core-minutes; the sixth one's samples were lost. |
| 860-925 s | One node in each of four sites is killed and restarted, and site 30 is cut off for 20 s. All are healthy at 930 s. |
| 985 s | The `timeout` command around the driver ends it and its load processes, before they save their records. |
| 1,078 s | The cutover, which had waited for the replaced node's index. The leading coordinator is killed at once, and another takes over. No queries were running. |

So the run has no percentiles and no promise check. The timeout was a mistake in the procedure. The driver now
polls a site's status once, for 2 s. It still saves its records only at the end.

### Run 8: faults at 400 queries/s

55 s without migration. At about 13 s, one node in each of four sites was killed without closing its connections,
and stayed down. The data was on a disk that kept unsynced writes, so this was no test of fsync. Site 30 was then
cut off from the other sites and the coordinators for 12 s.

- After the first 2 s, for users of other sites, only site 30 was ever listed as missing, from 29.7 to 40.5 s. Its own users got 503. No write
  failed.
- In the first 2 s, which followed three idle minutes and a cutover, up to 620 responses lacked one of the four largest sites.
  Cold caches are the likely cause.
- In the 10 s intervals with neither, p50 was 73 to 74 ms and p99 205 to 214 ms. CPU per query was 173 ms.
- **The driver voided the run**, for 41 hits that its history does not explain. 38 have ids from the range that
  only run 7 wrote, and 3 are hot ids, which run 7 wrote too. One sampled score is off by 1.47, as expected for such
  a hit, to which the check gives -1. The lost history can explain all of them, but the run proves nothing about P3.
- Recall@10 was 0.9725 and recall@100 0.998 on 600 queries. The exact search took under 85 s on 150 machines.

## Open

- Hedges cost more than they should at this size: 10% to 18% more site requests. The allowance ignores what a batch
  asks for, so a k=100 scan probably looks like a stall, and a hedge for one shard scores a whole codebook.
- A cutover waits for a replaced node even when the other two replicas are ready.
- Not measured: 4M documents on these machines, cost against site count, 3,000 queries/s at 400M, and latency at a
  cutover at 400M.
