# Second attempts, and slow machines

## Problem

With [40M documents on 149 machines](where-the-time-goes.md#40m-documents-with-a5103a66), the last site answered 19 ms after 90% of the sites, and p99 was 191 ms at 300 queries/s.
At 3,000 queries/s, 5.5% of the searches missed while 41% of the CPU idled. We expected late hedges and poor routing to be the causes. **That was mostly wrong:** under the two stall models alone, the schedule is near its limit.
The tail comes from replica sets with two slow machines, and the misses from the messages of further attempts.

## The simulation

`benchmarks.alternatives.routing_simulation`, which was then `benchmarks.simulation`, runs the real `FlatFanout`, `SearchService`, `ShardRoutes` and `BackupRequests` on simulated event loops, scan threads, audit logs and connections.
Each processor stalls for log-normal times with a median of 3 ms, for a share of the time that is drawn from the steal measured on those machines.
A node has three processors. A callback takes 60 µs, a message 70 µs and an audit write 0.8 ms. 1% of the queries cost ten typical scans. These values are estimates; only the steal was measured.

For that run at 1,000 queries/s, a first version gave 23 / 39 / 66 ms for half, 90% and all of the sites, against 25 / 41 / 60 measured. It had sites with three slow machines, so a host now has at most two nodes of a site.

Each site is simulated by itself, so the gateway's comparison between sites, its admission and its longer batch intervals are absent. The figures include the batch interval, but not the gateway's time and HTTP, which add 7 ms on quiet machines.
**Each figure is one simulated run of 4 to 30 s, in which a few pauses decide p99:** runs with the same rules gave 113, 122 and 149 ms. Runs have 400M documents and `--scan-factor 0.6`, or 0.3 at 3,000 queries/s.

## The ideal schedule, and what remains

No router knows of a stall, so the best schedule starts the next attempt as soon as a healthy one would have ended, at the site, where that costs no second round trip. Calculated for a site 30 ms away, with a scan of 2 ms and an audit write of 1:

| Event | Searches that meet it at one of 40 sites | Ideal, ms | The code's delays, ms |
|---|---|---|---|
| No stall | | 33 | 33, after a batch interval of 0 to 12 |
| The first scan is delayed | 96% | 34 | 35: a scan that reaches no queue is hedged after 1 ms |
| The second too | 21% | 37 | 42: the next hedge waits for 3 ms and two service times |
| All three | 1.8% | 40 | 42: the backup asks all three again |
| The first node is paused | 33% | 36 | 42: the backup waits for 3 ms, two service times and two audit writes |
| The backup's node too | 0.2%, of 23 distant sites | 39 | 75: a site hedge, with a second round trip |

So earlier attempts could gain about 6 ms, except in the last row. The simulation agrees, at 300 queries/s:

| Machines | p50 / p90 / p99, ms |
|---|---|
| No steal and no stalls | 34 / 42 / 50 |
| Both stall models | 35 / 45 / 61 |
| Also the measured steal, three seeds | 48 / 66 / 97, 48 / 66 / 94, 48 / 65 / 99 |

With steal, 28% to 34% of the slowest 2% of the batches have an expensive query. Of the others, 67% to 83% wait for one of three sites, each with two machines that lose over 35%.
When the third machine is paused, no schedule helps. At 1,000 queries/s, with [early backups](#what-did-not-pay), p99 was 113 ms, 95 without the machines that lose over 20%, and 89 without those over 10%.

## Changes

**No backups for an overloaded node.** Beside two slow machines, the event loop of the third was 98% busy, with 2.4 site requests per exchange. Backups, their cancellations and hedges were more than half of the site's messages.
A node now gets no backup once its service time exceeds the round trip that a backup could save.

**A node scans its own replicas** unless it is so slow that the scan would be hedged. It used to forward at 1.25 times the typical time, which noise exceeds, and which loaded the same fast node.
**The hedge of a scan that has reached no queue** no longer waits for twice the average queueing delay, so that average is gone. These two were measured only together.

One site at 3,000 queries/s, for 8 s. Cells are the p99 beyond the round trip at distant origins, in ms, and the misses:

| Steal of its machines | Before | Own scans first, and the earlier hedge | Also no backup if the first node is overloaded | Instead, if the backup's node is: **adopted** |
|---|---|---|---|---|
| 75%, 3%, 3% | 43 | 41 | 43 | 43 |
| 65%, 60%, 3% | 165 | 121 | 120 | 120 |
| 75%, 75%, 3% | 3.1% | 1.8% | 272, 0.02% | 270 |
| 60%, 60%, 20% | 9.7% | 7.1% | 190 | 149 |
| 65%, 60%, 3%, and a second set with 3%, 3%, 30% | 3.8% | 5.0% | 3.8% | 3.3% |

All columns but the first also had the early backups below. The last row is near its capacity for scans, and stays unsolved. An overloaded site's audit records are not urgent either; that was not measured.

**Large batches are hedged sooner.** The simulation did not point to this; traces of a local `distant` cluster did. Searches with k=100 waited 86, 102 and 183 ms for a site 6 ms away, while the median site needed 2 to 6 ms beyond its round trip.
The gateway scaled a site's whole service time by the batch's hits, about fivefold, although messages and the audit write cost the same. It now scales by the square root. At 600 queries/s, for near origins:

| Exponent | p99.9 beyond the round trip, ms: one slow machine; 20%, 10% and 2%; nine nodes | Two slow machines |
|---|---|---|
| 1 | 71, 61, 70 | 84 |
| 0.5: **adopted** | 51, 47, 59 | 80 |
| 0 | 46, 39, 54 | 97 |

**The response has a longer margin.** See [seed 802](#seed-802).

## What did not pay

**Early backups.** After a partner was late, its next backups started at once, until it had answered N requests in time. This was adopted, and removed again. `start_backups_beside_late_nodes` in `benchmarks/alternatives/search_variants.py` approximates it.

| Queries/s | N | p50 / p99 without, ms | With | Further scans |
|---|---|---|---|---|
| 300, only beside no running scan | 8 | 48 / 97, 48 / 94, 48 / 99 | 45 / 97, 46 / 94, 45 / 94 | 14% |
| 600 | 8 | 50 / 103 | 48 / 99 | 17% |
| 1,000 | 1 | 59 / 148, 57 / 134 | 58 / 153, 57 / 126 | 3% |
| 1,000 | 3 | The same | 58 / 149, 56 / 122 | 8% |

On real processes with too few cores, it raised the share of repeated scans to 30%, because an idle thread is not an idle core.

| Other rule | Result |
|---|---|
| Compare a node with the fastest one, round trip included, instead of the average; and count a lost attempt twice | p99 102 instead of 99 ms at 600 queries/s. |
| Retry an avoided node a third as often, and count a lost attempt twice | 111 ms. It halves the tail of a site with two slow machines at light load, but a pause then unbalances a site for longer. |
| Both, with a backup's delay from the scan's cost, the second hedge after half the delay, and no regard for the own queue | 110 ms |
| Hedge delays that ignore a site's inflated latency | With three machines at 25%, 4.0% of the requests took over 70 ms instead of 2.4% |
| Routing with knowledge of each machine's steal, as a bound | With two slow machines, 0.9% instead of 1.8% at 1,000 queries/s, and 46% misses at 3,000 |
| Hedging a queued scan to a sibling, whatever the own queue | No change beyond noise in five of the six overloaded sites, and 2.8% misses instead of 3.1% in the sixth |
| Counting a refusal as a slow reply | 2.1% misses instead of 3.1% in that site, and nothing elsewhere. Not adopted: one user's refusals would mark nodes as slow for all. |
| An SDK that returns to the gateway with the lower median | We expected 12% of the searches to stay at a slow gateway. In a model of two gateways, the present rule leaves 0.6% to 0.7% there, and the new one 0.2% to 1.6%. |

## Open: site hedges amplify a pause in a site with several sets

A site hedge or backup repeats the scans of **all** sets, although only one is late, and its node is hedging that set already. With six nodes of three processors at 3,000 queries/s:

| Variant | p99 after one pause, ms | With a killed node, and a pause of a second one in its set |
|---|---|---|
| The present rules | 241, for 0.8 s | 4.8% misses, for 1.4 s |
| No site hedges | 64 | 114 ms, no miss |
| No backups | 73 | 3.9% misses |
| A node postpones backups while its partner answers others | 138 | 4.0% misses |
| A node reports progress while all replicas of a set are slow | 389 | 7.2% misses: the reports load the same event loops |
| Five processors per node | Not run | 98% within 90 ms |

In three other sites, a killed node without such a pause cost no miss. None of this was reproduced on real processes. Site hedges cannot simply go: a near site has no backup for a paused node, or for three delayed scans.
Untried: a site hedge that its node only runs if the first node does not answer a ping, and one budget for further attempts per site, held by its nodes. Each gateway may save 128 hedges per site, so a burst is in effect unlimited.

## The driver

In the 40M run, **its own host withheld 37%, 22% and 47%** of the driver's 8 vCPUs at 300, 1,000 and 3,000 queries/s, while it used 0.8 to 1.8. That explains most of the 14 to 68 ms. The garbage collector was off already, and answers are checked afterwards.
Its own part was the schedule: generating 100 ms of texts held the event loop for 2 to 6 ms. A separate process now does that.

6,000 queries/s in four load processes, against a stub that answers after 60 ms, on a machine with a load average of 22, alternated:

| | Send lag at p99, ms | Latency beyond the stub's at p99, ms | CPU ms per query in the load processes |
|---|---|---|---|
| c413f57c | 5.2, 4.5, 4.9 | 7.6, 6.3, 6.9 | 0.24 |
| New | 1.8, 1.7, 2.4 | 4.0, 3.7, 4.8 | 0.22 |

The default is now one load process per 1,000 queries/s. Six had 1.6 and 2.9 ms.

## Seed 802

The fan-out ended 5% of the timeout early, which is 15 ms for `timeout_ms=300`, and a gateway on saturated cores needed 26. That time does not depend on the timeout, so the margin is now 15%, still at most 50 ms.
The cost is that a search with a timeout under 1 s gives up on a slow site up to 33 ms sooner.

The seed then ran once, at 47a81faa, on four shared cores; an earlier start with wrong options was killed after a minute of faults. No partial answer was late: the latest took 282 of 300 ms. **It still failed `deadlines`:** three searches of a burst had no response within the client's timeout.
The check's own client was starved. From 0.25 to 2 s after the burst began, it recorded 8 responses from all sites, and the audit logs of the other sites' gateways show its requests only at 0.2 s, 1.0 s and 1.9 s. A new connection needs several such turns.
Every other checker passed, and the run was not repeated.

## On real processes

`distant` with 1M documents, seed 83, at 1,000 queries/s for 25 s without a migration, on an idle 32-core AMD EPYC virtual machine, alternated. 5c33341a also has other changes, such as urgent audit blocks.

| | p50, ms | p99, ms | Servers' CPU ms per query | Extra site requests |
|---|---|---|---|---|
| c413f57c | 124, 50, 49 | 434, 222, 196 | 15.7, 17.1, 16.9 | 4.2%, 2.1%, 1.9% |
| 5c33341a | 47, 46, 48 | 316, 155, 184 | 16.1, 16.4, 17.5 | 1.5%, 1.4%, 1.8% |
| 5c33341a, 18 s, with a node killed in four sites after 2 s | 48, 47, 48 | 201, 227, 345 | | |

The host withheld 9 cores in the first run. No search missed, also of the 51,000 around the kills. **The limits of 40 and 60 ms are missed.** The likely cause of the tail is the machine: servers and relays need most of its cores, so a burst of twice the rate saturates it,
and even the driver's send lag was 17 to 65 ms at p99. So these runs cannot show whether p99 returns within 10 s of a kill. At 150 queries/s with 200,000 documents and the same kills, one local run had 38 and 53 ms, and no miss.

`benchmarks.gateway_load --no-pinning --duration 7 --seed 21` on a 32-core Xeon with a load average of 11 to 20, alternated:

| Sites, queries/s | Commit | p50, ms | p99, ms | CPU ms per query |
|---|---|---|---|---|
| 40, 250 | c413f57c | 48, 49, 48 | 60, 59, 63 | 2.76, 2.74, 2.78 |
| | 7a17cadb | 50, 48, 49 | 67, 75, 61 | 2.97, 2.66, 2.91 |
| 40, 500 | c413f57c | 51, 52, 49 | 112, 69, 65 | 1.68, 1.76, 1.62 |
| | 7a17cadb | 55, 50, 52 | 76, 69, 154 | 1.86, 1.66, 1.79 |
| 200, 250 | c413f57c | 88, 93, 210 | 118, 151, 668 | 2.82, 3.13, 3.82 |
| | 7a17cadb | 103, 95, 110 | 228, 179, 607 | 3.35, 3.18, 3.54 |

The new medians are worse, by 5% to 7% in CPU time, and the ranges overlap. The cause was not separated from the machine's other load; a gateway now writes more audit blocks. [An idle machine](search-tail.md#the-garbage-collector-was-the-p99-at-500-queriess) gave lower figures for an earlier commit.
The gateway's CPU time was not reduced. In a profile at 100 queries/s, the event loop's own code has 33%, writing 63 requests per batch 14%, reading the replies 12% and the audit log 8%.
