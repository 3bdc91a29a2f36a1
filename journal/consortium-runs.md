# The consortium profile on separate machines

Every run is listed, and each was made once. Current figures are in
[consortium.md](../docs/performance/consortium.md). All runs here precede the [rebuilt search path](search-path.md).

## Third series: faults with ten sites on commit b2d9a5c

In run 32, sites were listed as missing while a node caught up. The [fix](catching-up.md) had run on one machine only.

32 virtual machines with 51 vCPUs (AMD EPYC; 4 GiB per vCPU), seed 2, and 4M documents in ten sites of 1,093,327 to 72,888.
Each site has three nodes, on machines of 2 vCPUs at sites 0-4 and 1 at sites 5-9. Site 0 has gateways with nodes 1 and 2, and
the others one with node 1. The coordinator has 2 vCPUs and the driver 4. Sites `i` and `i + 5` share one of five zones, with round
trips of 5 ms (two pairs of zones), 18 ms (three) and 30 ms (five). The driver has no added delay. Tunnels and shared hosts are as in
the first series. Ten sites are the fewest with which the default `min_coverage` tolerates a missing one.

**There was one coordinator on SQLite, not the planned three on etcd**, because the machines had no etcd binary. So this series
tests a coordinator's crash and restart, and no failover. A first set of machines was released unused, because the prepared files
had not reached it. The series took 11.2 core-hours, 1.0 of them for that attempt.

```sh
DATASET="--profile consortium --sites 10 --documents 4000000"
python -m benchmarks.provision $DATASET --hosts hosts.txt --directory p --nodes-per-site 3 \
    --max-gateway-share 0.2 --coordinators 1 --data-directory DATA_DIRECTORY
DATASET="$DATASET --seed 2 --rounds 5 --cluster-file p/cluster.json"
RUN="python -m benchmarks.run $DATASET --directory d --at-sites"
$RUN --prepare-only
python -m benchmarks.remote load $DATASET --site SITE --part PART --jobs 2      # each node's host
$RUN --rate 800 --no-migration --min-duration 20                               # run 33
$RUN --rate 1000 --min-duration 230 --migration-timeout 330 --load-processes 2  # run 34
$RUN --rate 1000 --migration-timeout 200 --load-processes 2                     # run 35
python -m benchmarks.remote report --run-directory COPY/runs/NNNN --jobs 4
```

The servers had the environment of their systemd units and `TENBRIDGE_STALL_FRACTION=0.01`, and `monitor` ran beside them. The five
rounds took 8 to 10 s each, and the load about 42 s. `d` was copied after each run, so that the driver could compute each ground
truth with that run's write history after the servers' machines were released. CPU is the sum of the usage files over each window;
run 34 lacks the 5 s of the destroyed machine.

| Run | Window | Queries/s | Responses | p50 / p99 / p99.9, ms | Misses | Recall@10 / @100 | CPU ms per query: nodes + gateways + workers | Busy vCPUs in the servers | Extra site requests |
|---|---|---|---|---|---|---|---|---|---|
| 33 | 20 s, no migration | 800 | 18,473 | 64 / 107 / 127 | 0 | 0.989 / 0.999 | 3.5 + 2.6 + 0 | 5.0 | 1.7% |
| 34 | 230 s, migration and faults | 1,000 | 235,455 | 67 / - / - | 20,586 of 230,194 | 0.991 / 0.999 | 4.1 + 2.5 + 1.2 | 7.8 | 2.0% |
| 35 | 99 s, migration | 1,000 | 101,528 | 66 / 121 / 182 | 0 | 0.987 / 0.997 | 4.5 + 2.5 + 2.8 | 9.8 | 2.0% |

Responses include the warm-up and the probes. **No run broke a promise** or had a failed write, and the largest score error was 0.0001.
All miss the p99 limit. Run 35 committed at 11.6 s and cut over at 93 s: 13,400 documents/s at site 0. Its p99 was 170 ms in the
10 s with the commit, and 114 ms around the cutover.

### Run 34: faults during a migration

The data directories were on a volume that drops unsynced writes at a power loss. No fault hit a gateway's machine, except the partition.

| Time | Event | Effect | p50 / p99 until the next event, ms |
|---|---|---|---|
| 4.6 s | The machine of site 0's node 0, its entry node, is destroyed during the round. | No site was listed. The mask phase waited 10 s for site 0, and the round committed version 7 without it at 17.8 s. A gateway of site 0 failed once to load the new weights. | 66 / 118 |
| 48 s | An empty machine serves in its place, with the same kit. | No site was listed. It had eight snapshots at 65 s, the active index at 68 s and the new one at 132.6 s. | 68 / 218 up to 60 s, then 66 / 118 |
| 88-90 s | Power loss on node 0 of sites 1, 2 and 3, and node 2 of site 4 | No site was listed. | 67 / 119 |
| 120-121 s | Those four start again. | No site was listed. | 66 / 113 |
| 132.9 s | The cutover. The coordinator gets SIGKILL within 0.1 s, just after it has recorded the retirement. | No site was listed. It was restarted at 143 s and led at 146 s. | 64 / 104 |
| 141-161 s | Site 7 is cut off from the other sites and the coordinator. | **It was listed from 140.8 to 161.6 s**: 5,683 `timeout`, 14,387 `unreachable`. Its own users got 903 responses with status 503 up to 162.9 s, and three with 429 at 163.8 s. | See below |
| 170-230 s | No fault | | 66 / 113 |

Site 7 is the only site that a response with status 200 listed. Its own gateway's refusals list the other nine. No query was a
miss before 140.7 s, and p50 / p99 was 66 / 124 ms up to then.

For the other sites' users, the partition raised p50 to 317 ms in its first full second, with a maximum of 806 ms, and to about 115 ms
for five more. It returned to 67 ms when the reason changed from `timeout` to `unreachable`. The three responses with status 429 name
an admission limit of 29 searches at site 7's gateway. The slowest 0.1% of the puts took 7.5 s or more.

The report's activation time of 146 s is when the driver could ask the coordinator again. The cutover followed the replaced node's
index by 0.3 s, and came 40 s later than in run 35.

**The run does not repeat the load of run 32.** While the replacement copied its snapshots, its peers' machines were 65% to 71% busy,
against 99% for one of them there. One peer reached 97% between 100 and 120 s, without a listing. The code before the fix was not run
in this topology; at the same rate, run 15 had one listing of 2 s.

## Second series: 4M and 40M on the present scan and model

124 virtual machines with 290 vCPUs (AMD EPYC; 4 GiB per vCPU), seed 2, the same zones and tunnels as in the first series.
Each site has three nodes, on machines of 4 vCPUs at sites 0-1, 3 at sites 2-9 and 2 at the others. 46 gateways share
them. Three machines of 2 vCPUs hold the coordinators and etcd, and one of 8 the driver. Steal time was 1 to 5.5 vCPUs in
all, and up to 0.53 on one machine. The machine time that was left did not allow 400M.

Eight rounds took 15 to 17 s each. Loading from 4M to 40M took 96 s, and the last index build ended about 100 s later.

### Runs without migration

20 s each, with both stall models. Warm-up runs of 3 to 8 s (9, 11, 16, 27 and 31) were not evaluated. The others broke no promise; P4
and recall were not computed for them. Busy vCPUs are those of the server processes, then those of their whole machines.

| Run | Commit | Gateways | Documents | Queries/s | p50 / p99, ms | Misses | CPU ms per query: nodes + gateways | Busy vCPUs | Extra site requests |
|---|---|---|---|---|---|---|---|---|---|
| 10 | bdba9e0 | With node 0 | 4M | 1,000 | 65 / 110 | 0 | 10.9 + 7.3 | 19, 45 | 1.3% |
| 12 | bdba9e0 | With node 0 | 40M | 1,000 | 71 / 134 | 0 | 16.0 + 8.0 | 24, 51 | 5.0% |
| 13 | bdba9e0 | With node 0 | 40M | 2,000 | 106 / 289 | 0 | 13.3 + 6.5 | 39, 78 | 12% |
| 14 | bdba9e0 | With node 0 | 40M | 3,000 | 288 / - | 2.8%, all 429 | 11.6 + 5.5 | 52, 95 | 16% |
| 17 | e843eb3 | With node 1 | 40M | 1,000 | 73 / 125 | 0 | 15.2 + 8.4 | 23, 52 | 5.3% |
| 18 | e843eb3 | With node 1 | 40M | 2,000 | 85 / 195 | 0 | 12.2 + 6.5, and 0.5 in workers | 38, 76 | 8.5% |
| 19 | e843eb3 | With node 1 | 40M | 3,000 | 95 / 253 | 0 | 10.8 + 5.1, and 0.6 in workers | 48, 92 | 9.2% |
| 28 | e843eb3 | With node 1 | 40M | 300 | 67 / 111 | 0 | 25.3 + 11.1, and 1.2 in workers | 11, 29 | 2.3% |
| 29 | e843eb3 | With node 1 | 40M | 4,000 | 124 / 390 | 0 | 10.0 + 4.2, and 0.7 in workers | 59, 106 | 11% |
| 30 | e843eb3 | With node 1 | 40M | 5,000 | 169 / 593 | 0 | 9.3 + 3.7, and 0.6 in workers | 69, 118 | 10% |

In run 14 two thirds of all vCPUs idled, but the machines with both a site's first node and its gateway used up to 1.6
of 2 vCPUs. All gateways send to the first node until it uses 0.7 cores. `benchmarks.provision` now puts a gateway on
that machine last, and the busiest 2-vCPU machine fell to 1.3. The commit changed and all servers restarted at the same
time, so the gain of the layout by itself is unknown.

### Run 15: faults during a migration

Commit bdba9e0, 40M documents, 1,000 queries/s for 330 s, gateways with node 0. The data directories were on a volume
that drops unsynced writes at a power loss.

| Time | Event | Effect |
|---|---|---|
| 0-21 s | The round commits version 10. | p99 449 ms in the 10 s after it |
| 40-44 s | Power loss on node 1 of site 0, node 2 of site 2, node 1 of site 4 and node 0 of site 20 | No site was listed. The first and last machine also held gateways, and the driver does not retry a search elsewhere: 2,705 searches had no response. |
| 68-69 s | Those four start again. | |
| 79 s | The machine of site 10's node 1 is destroyed. | No site was listed. |
| 94-114 s | Site 30 is cut off from the other sites and the coordinators. | It was listed from 94.2 to 115.1 s. Its own users got 162 responses with status 503. |
| 167 s | An empty machine serves as site 10's node 1, with the same kit. | **Site 10 was listed from 167.9 to 170.0 s**, in 1,483 responses. |
| 181 s, 209 s | It has installed eight snapshots (1.4M documents), then copied both versions' indexes. | |
| 234.7 s | The cutover. The leading coordinator gets SIGKILL 0.3 s later, just after it has recorded the retirement. | Another led after 4.5 s. p99 217 ms and no miss in the 10 s around it |

All 340,134 responses were checked, and **no promise was broken**. All 36,835 writes were acknowledged, 0.1% of the puts after 22 s or more. Recall@10 was 0.995, recall@100 0.997, and the largest score error 0.0001.

#### The same records without the earlier write history

With only this run's own `writes-*` files, the check reports 1,418 P3 and 3 P4 violations, with a score error of 1.96.
The listed ones are hot ids and new documents of earlier runs. That is the pattern of run 8, at a similar frequency: 4.2
P3 reports per 1,000 responses here, and about 1.9 there. It supports the explanation of run 8, whose own records cannot be checked again.

#### Why site 10 was listed

Both surviving nodes created snapshots for the shards that they led, and verified each one in a thread. On copies of four of
that site's databases, four such threads took 2.0 s, against the 2.1 s of the outage. They held the GIL nearly throughout, and
the median wake-up of a 1 ms timer took 5.3 ms. An event loop pays that delay after each system call. Creating and opening the
checkpoints took under 40 ms each. Commit df324b5 verifies one snapshot at a time, in short slices.

### Run 20: migration at 3,000 queries/s

Commit e843eb3, 40M documents, gateways with node 1. The run meets every rule except the profile's size, and misses the p99 limit.

| Measure | Result |
|---|---|
| Window | 294 s: commit at 29 s, activation at 288 s |
| Latency | p50 91 ms, p99 263 ms, p99.9 354 ms; 61% within 100 ms; no miss in 883,750 |
| p99 per 10 s | 216 to 337 ms in the first 160 s, 138 to 161 ms from 230 to 280 s, 290 ms around the cutover |
| Checks | No broken promise and no failed write; recall@10 0.9955, recall@100 0.998 |
| CPU per query | 12.4 ms in nodes, 4.9 in gateways, 3.7 in workers; 63 vCPUs, and 108 on the whole machines |
| Hedges | 7.2% more site requests, 1.3% more shard scans |
| Peak memory | 172 GB resident, 48 GB of it anonymous |

### Runs 21-26: site count

Three consortia ran at the same time on disjoint machines, with the 40M cluster stopped: commit e843eb3, one coordinator each,
100,000 documents per site on average, eight rounds, a warm-up run, then 20 s at 1,000 queries/s. No run had a miss or a
broken promise. Coordinators are left out of the cost, because stray ground-truth clients kept retrying against them.

| Sites | Zones | p50 / p99, ms | CPU ms per query: nodes + gateways |
|---|---|---|---|
| 5 | 2 | 37 / 63 | 3.1 + 2.7 |
| 10 | 3 | 47 / 80 | 3.8 + 3.5 |
| 20 | 7 | 62 / 104 | 6.0 + 5.2 |
| 40 (run 10) | 7 | 65 / 110 | 10.9 + 7.3 |

### Run 32: faults at 3,000 queries/s

Commit df324b5, 40M documents, gateways with node 1, and no fault on a gateway's machine. The window ended at
`--migration-timeout 400`, which the remaining machine time dictated.

| Time | Event | Effect |
|---|---|---|
| 0-44 s | The round commits version 12. | Site 2 refused 43 searches at 41 and 55 s, and was listed in isolated seconds from 16 s on. |
| 7 s | The machine of site 10's node 0, its entry node, is destroyed. | Site 10 was not listed. The machine of node 1 and the gateway was 99% busy. |
| 59 s | An empty machine serves in its place. It has three snapshots at 74 s, all at 139 s, and the two indexes at 179 and 301 s. | **Site 10 was listed in 9,034 responses** from 61 to 180 s, mostly before 119 s: 4,174 `overloaded`, 2,905 `version_not_ready`, 1,758 `timeout`, 197 `incomplete`. |
| About 82-110 s | Power loss on node 0 of sites 2, 5 and 20 and node 2 of site 4, and their restart | **Site 2 was listed in 2,189 responses** in all, most of them at 114-118 s: 1,277 `version_not_ready`, 507 `timeout`, 405 `overloaded`. |
| 138-157 s | Site 30 is cut off. | It was listed for that time, and its users got 434 responses with status 503. Five other sites were listed once each. |
| 419 s | The cutover, and SIGKILL for the leading coordinator | No queries were running. |

All 1,220,502 responses were checked: no broken promise, no failed write among 132,689, and a largest score error of 0.0001.
5.8% of the queries were misses, five sixths of them from the cut-off site. From 190 s on, p50 was 79 to 111 ms.

The rate, the node and the commit all differ from run 15, so this run neither confirms nor refutes the gain of df324b5.
Saturated peers are the likely cause of the listings, but that was not isolated.

The report printed a recall@10 of 0.51, which is void: by mistake, the ground truth was computed from run 20's
`truth-request.json`, as the files' checksums confirmed. No time was left to repeat it.

## First series: up to 400M on commit 735caa6 and before

These runs precede the present scan, model and message path.

### Hardware and caveats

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

### 40M documents

Eight rounds took 18 to 21 s each. All runs have both stall models.

| Run | Code | Queries/s | Result |
|---|---|---|---|
| 1 | Inline scans up to 2 ms | 3,000, with migration | Collapse: 343,631 of 343,632 queries slow or refused. Stopped after 111 s. |
| 2 | The same | 1,000 for 20 s | Collapse: 99.5% misses, nearly all partial |
| 3 | Event-loop limits | 1,500 for 30 s | p50 200 ms, 1.7% misses; no lease lapsed; 74 ms of CPU per query |
| 4 | The same | 600 for 95 s, with migration | p50 71 ms, p99 233 ms, no miss, recall@10 0.971, no broken promise; 102 ms of CPU per query, plus 74 in workers |

#### The collapse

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

#### Six nodes cost three times as much as three

In run 3, site 0 (2.9M documents, six nodes) used 6.5 cores and site 10 (1.4M, three nodes) 2.0, with the same
documents per node. The placement minimised the overlap between nodes, as a simulation had recommended, so a
search needed about three nodes. Each of them scores its whole codebook and pays for two messages. Six nodes now
form two groups with equal shards. Sites 0-9 were provisioned again in that way before the large load.

#### Where the tail comes from

Latencies in the last 25 s of run 4 have three modes:

| Latency | Share | Cause |
|---|---|---|
| 40-90 ms | 87% | Batch window, the driver's hop, 30 ms to the farthest zone, and one shard hedge |
| 90-130 ms | 11% | By arithmetic, a paused entry node at one of the 11 or 12 farthest sites: two round trips and 20 ms |
| 200-250 ms | 1% | A stall that was not hedged. Only the busier gateways show it, which points to their hedge budgets. |

### Loading 400M documents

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

### 400M documents

| Run | Queries/s | Result |
|---|---|---|
| 5 | 1,000 for 25 s | Overload: p50 329 ms, 22% misses, most of them site 0. 188 ms of CPU per query. |
| 6 | 600 for 30 s | p50 92 ms, p99 416 ms, no miss. 189 ms of CPU per query: 178 in nodes, 11 in gateways. |

A scan of a node with 13.3M rows was estimated at 1.9 ms and took about 4 ms, by profile samples. There were no
major page faults, and the index was mapped with huge pages. The same kind of scan takes about 1 ms on the
development machine; a slower memory system in these virtual machines is a guess that was not tested. So at this
size the scans are the bottleneck, not the messages, and larger batches would gain little.

#### Run 7: migration at 600 queries/s, records lost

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

#### Run 8: faults at 400 queries/s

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
  [Run 15](#the-same-records-without-the-earlier-write-history) reproduces the symptom by withholding a history.
- Recall@10 was 0.9725 and recall@100 0.998 on 600 queries. The exact search took under 85 s on 150 machines.

## Open

- Run 32's listings of sites with a node that was catching up did not recur in run 34. The present code has not run that scenario
  with saturated peers, with 40 sites, or with three coordinators on separate machines.
- No run met the p99 limit of 100 ms. A paused entry node 30 ms away costs two round trips and the 20 ms allowance before
  the driver's hop, the batch window and the scan. Only duplicate first requests to distant sites would avoid that.
- Hedges grow with the load, to 9% more site requests at 3,000 queries/s. The allowance ignores what a batch asks for, so
  a k=100 scan probably looks like a stall.
- A cutover waits for a replaced node even when the other two replicas are ready.
- The etcd member that serves the coordinators logs a warning about an ignored common name for their requests.
- Not measured: 400M on the present code, and the rate at which 40M starts to shed load.

## Summary at release 0.1.0

The `consortium` [profile](../docs/performance/benchmarks.md) with **40M documents**, a tenth of its size, which is why the driver labels the runs not valid: 40 sites of 0.2M to 2.9M, 8 shards
x 3 replicas, three coordinators on etcd, seed 2, default security and both stall models. The full
[400M](#400m-documents-on-an-earlier-commit) ran only on an earlier commit. Each figure is from one run.
The 40M runs predate the present cost per exchange, and the avoidance of nodes that are catching up. A recent commit ran
with [10 sites and 4M documents](#ten-sites-and-4m-documents), including the [faults](#faults).

| Through a round, a complete re-embedding and a cutover | Result at 40M | Target at 400M |
|---|---|---|
| Queries/s | 3,000, with no miss in 883,750 | 3,000 |
| p50 / p99 | 91 / **263 ms**; p99 290 ms around the cutover | p99 100 ms: **missed** |
| Recall@10 | 0.996, and no broken promise | 0.95 |
| Busy vCPUs | 63 in the servers; 108 with the tunnels and the system | 300 |
| CPU per query | 21 ms: 12.4 in nodes, 4.9 in gateways, 3.7 in workers | |
| Re-embedding at the largest site | 11,000 documents/s | 1,667 |
| Acknowledgement to searchable | p99 274 ms | |

No run with 40 sites met the p99 limit, even at 300 queries/s, so there is no main number. A paused entry node 30 ms away costs two round trips
and a hedge allowance of 20 ms, before the client's hop, the batch window and the scan.

![Latency through a migration at 3,000 queries/s](images/consortium-migration.png)

### Hardware

124 virtual machines on shared AMD EPYC hosts, 290 vCPUs in all, with 4 GiB per vCPU. Each node has its own machine: 4
vCPUs at the two largest sites, 3 at the next eight and 2 at the others. 46 gateways share those machines. The banks are
in seven zones with round trips of 5, 18 and 30 ms. Banks in one zone have no added delay, and neither has the driver.

Traffic passes through user-space tunnels on the machines' own vCPUs, which add about 5 ms between the driver and a gateway.
Some machines lost up to half a vCPU to other tenants, and every query waits for the slowest site.

### Rates

20 s without migration, at 40M documents. Most of the cost is per batch and site, so it falls per query as the rate rises.

| Queries/s | p50 / p99, ms | Misses | CPU ms per query | Busy vCPUs in the servers | Extra site requests |
|---|---|---|---|---|---|
| 300 | 67 / 111 | 0 | 37.6 | 11 | 2% |
| 1,000 | 73 / 125 | 0 | 23.7 | 23 | 5% |
| 2,000 | 85 / 195 | 0 | 19.1 | 38 | 8% |
| 3,000 | 95 / 253 | 0 | 16.5 | 48 | 9% |
| 4,000 | 124 / 390 | 0 | 14.9 | 59 | 11% |
| 5,000 | 169 / 593 | 0 | 13.6 | 69 | 10% |

Higher rates were not tried. Keep a gateway off a small machine that holds its site's first node, which receives most searches. With both on 2 vCPUs,
a run at 3,000 queries/s had a p50 of 288 ms and 2.8% refusals.

### Cost against corpus size and site count

At 1,000 queries/s, ten times the documents cost a third more: 18 ms per query at 4M and 24 ms at 40M. The point at
400M is from the earlier commit, and does not continue that line.

![CPU per query against corpus size](images/cost-documents.png)

| Sites | Documents | Gateways | CPU ms per query in nodes and gateways |
|---|---|---|---|
| 5 | 0.5M | 14 | 5.7 |
| 10 | 1M | 19 | 7.4 |
| 20 | 2M | 27 | 11.2 |
| 40 | 4M | 46 | 18.2 |

Each further site adds about 0.35 ms. The three smaller consortia ran side by side on disjoint subsets of the machines,
each with its own model and one coordinator, for 20 s at 1,000 queries/s. The last row is the 4M run, on a slightly
earlier commit and with each gateway on the machine of its site's first node.

![CPU per query against site count](images/cost-sites.png)

### Ten sites and 4M documents

Commit b2d9a5c, sites of 73,000 to 1.1M documents, both stall models and **one coordinator**, without etcd. Each of the 30 nodes
has its own machine: 2 vCPUs at the five largest sites and 1 at the others. 11 gateways share those machines. The banks are in five
zones with round trips of 5, 18 and 30 ms. The tunnels and shared hosts are as [above](#hardware).

| Run | Queries/s | p50 / p99, ms | Misses | Recall@10 | CPU ms per query: nodes + gateways + workers |
|---|---|---|---|---|---|
| 20 s without migration | 800 | 64 / 107 | 0 | 0.989 | 3.5 + 2.6 + 0 |
| 99 s with a migration | 1,000 | 66 / 121 | 0 | 0.987 | 4.5 + 2.5 + 2.8 |
| 230 s with a migration and the faults | 1,000 | 66 / 124 before the partition; 66 / 113 in the last, fault-free 60 s | 8.9%, all from the partition | 0.991 | 4.1 + 2.5 + 1.2 |

The p99 limit of 100 ms is **missed** at this size too.

### Faults

In that run with 10 sites and 4M documents, all 235,455 responses were checked. **No promise was broken**, every write was
acknowledged, and **only the cut-off site was listed as missing** in responses to the other sites' users.

| Fault | Effect |
|---|---|
| The machine of the largest site's first node is destroyed during the round, and an empty one replaces it 43 s later | No site was listed. The round committed without that site. The new node had its 1.1M documents after 17 s, the active index after 20 s and the new version's after 85 s. p99 was 218 ms in its first 12 s. |
| Power loss, which drops unsynced writes, on one node in each of four sites; restart after 30 s | No site was listed, and p99 stayed below 120 ms. |
| The coordinator is killed at the cutover, and restarted after 10 s | No query failed because of it. It led again 3 s after the restart. |
| One site is cut off for 20 s | It was listed until 1 s after the partition ended. Its own users got 503, and three got 429 about 3 s after the end. Other users' p50 was 317 ms for a second and about 115 ms for five more. |

Two cases were measured only with 40 sites and 40M documents, before callers avoided nodes that are catching up:

- With three coordinators on etcd, another one led 4.5 s after the leader was killed at the cutover, and no query failed.
- At 3,000 queries/s, machines of 2 vCPUs had no spare capacity for the loss of a node during a migration. No promise was broken, but a site
  with a replaced node was listed in 9,000 of 1.2M responses, and one with a restarted node in 2,200. The run above had spare capacity,
  so it does not show that the target is met at that load.

### 400M documents on an earlier commit

These figures were measured on commit 735caa6, **before the present scan, model and message path**. At 40M, that code
needed 74 ms of CPU per query at 1,500 queries/s, against 19 to 24 ms now. The runs had 154 machines with 656 vCPUs, and six
nodes at each of the ten largest sites.

| Queries/s | Window | p50 / p99, ms | Misses | CPU ms per query | Busy vCPUs in the servers | Recall@10 |
|---|---|---|---|---|---|---|
| 400 | 55 s with faults | 84 / - | 22% | 173 | 69 | 0.973 |
| 600 | 30 s | 92 / 416 | 0 | 189 | 116 | |
| 1,000 | 25 s | 329 / - | 22% | 188 | 191 | |

Scans were the main cost. A round, a complete re-embedding and a cutover finished, mostly under 600 queries/s, but that
run has no latency figures. Its write history was lost, so the promise check of the following fault run is inconclusive.

| The largest site: 28.6M documents on six nodes of 5 vCPUs | Result |
|---|---|
| Bulk load, with indexing suspended for most of it | 43,200 documents/s |
| Indexing without queries | About 190 s; 42 core-minutes for the three replicas |
| Re-embedding and indexing at 600 queries/s | About 700 s, or 40,000 documents/s; 9 core-minutes in each worker |
| Per document and replica | 304 B of index per version, 473 B of documents, 127 B of term index |

### Commands

[benchmarks.md](../docs/performance/benchmarks.md#separate-machines) has the procedure. The runs used `provision --nodes-per-site 3`, and
`--seed 2 --documents 40000000` with five or six `--load-processes`; the short ones added `--no-migration --min-duration 20`.
The runs with ten sites used `--sites 10 --documents 4000000 --rounds 5`, and `provision --max-gateway-share 0.2 --coordinators 1`.
Faults were injected from outside the driver.
