# The proof at 400M documents

## Sizing

The earlier layout charged every replica set 2 ms per query, and so gave each node three vCPUs. The measurements, in ms of CPU per query and set:

| Documents per node | Measured | Of that, the scan | 0.55 + 0.75 √M | Source |
|---|---|---|---|---|
| 0.2M to 2.9M | 0.85 | | 1.24 | [40 sites](where-the-time-goes.md#40m-documents-with-a5103a66), 3,000 queries/s, of which 5.5% were shed |
| 1.2M | 1.4 | 0.9 | 1.37 | [Three sites](replica-set-cost.md#first-series), 2,000 queries/s, Zen 3 |
| 4.7M | 2.3 | 1.8 | 2.18 | The same |
| 9M | 3.05 | 2.4 | 2.8 | The same |
| About 13M | 5.3 | 3.0 | 3.25 | [One site](site-profile.md) at c413f57c and 1,000 queries/s, with ten times a consortium node's document reads and a migration |

The formula is a little below the three-site series, because the scan has become cheaper since. Its square root makes few, full nodes the cheapest layout, so the disk sets their size.

| Highest utilization of a node | vCPUs, with 71 for gateways and coordinators | |
|---|---|---|
| 90% | 623 | Even this exceeds the target of 572 |
| 70% | 755 | Two nodes of three cannot carry the peak |
| **60%** | **857** | They can, at 90% |
| 50% | 998 | A burst of twice the rate would not queue; above the limit of 900 |

The 162 nodes have three to six vCPUs each.

**Prediction, before the run.** At 3,000 queries/s the nodes use 400 vCPUs, the gateways 25 and the tunnels 45, so the limit of 300 busy cores is missed too.

| Queries/s | p50 / p99, ms | Misses |
|---|---|---|
| 300 to 1,000 | 58 / 120 | Under 0.1% |
| 2,000 | 65 / 170 | Under 0.1% |
| 3,000 | 80 / 280; in a migration 95 / 400 | 0.3% |

The tail comes from sets with a machine that loses half of its CPU time: they have 83% of their cores left, so bursts queue there. The load takes 8 minutes, and 13 until indexed. A migration at 1,000 queries/s takes 8.

## The question

Does the `consortium` profile carry 3,000 queries/s at a p99 of 100 ms, and if not, which rate does it carry, and which stage prevents more? Does it hold through four dead nodes, twice the peak rate, a power loss and a partition?

One machine cannot answer: it holds 30M documents, and 40 sites overload it at 700 queries/s. The 40M run had all sites but cheap scans, and the three-site run full nodes but no fan-out.
The tail is the product of both. The smallest cluster is the sizing guide's: 203 machines with 856 vCPUs, a driver, and a second driver in case the first one's host is busy.
The machines have 24 GB of free disk, so a node gets at most 11M documents instead of 13M, and `--max-utilization 0.62` keeps the total. The scripts were [rehearsed](faults-on-separate-machines.md) on 24 vCPUs.

A second prediction comes from `benchmarks.simulation`: with the steal of the 40M run, the sites alone have a p99 of 94 to 99 ms at 300 queries/s and 113 to 148 at 1,000. The gateway and HTTP add 8 to 12 ms.

## Every run

The documents were loaded with 0a2846ac, and all processes then restarted with c7f9f79d. Seed 94 had never been used. The machines were Zen 5, and the series took 867 core-hours.
Every response was checked against the promises, and none broke one. No response fell back to dense ranking. Scores were recomputed in runs 5 to 7, 10, 11 and 13, and recall in runs 6 and 13.

| Run | Queries/s | Seconds | p50 / p99, ms | Misses | vCPUs: nodes / gateways / workers / withheld | |
|---|---|---|---|---|---|---|
| 1 | 300 | 15 | 54 / 103 | 0 | 39 / 4 / 0 / 48 | 20 s after the restart |
| 2 | 1,000 | 15 | 57 / 108 | 0 | 94 / 9 / 0 / 78 | |
| 3 | 300 | 15 | 53 / 87 | 0 | 38 / 3 / 0 / 48 | |
| 4 | 3,000 | 15 | 86 / 500 | 0.8% | 210 / 20 / 0 / 91 | 336 of the 361 misses were in one second |
| **5** | 300 | 255 | 57 / 111 | 0 | 60 / 4 / 85 / 56 | Migration |
| **6** | 3,000 | 482 | 94 / 461 | 0.51% | 226 / 20 / 46 / 79 | Migration; recall@10 0.999 |
| 7 | 3,000 | 60 | 87 / 314 | 0.17% | Monitors restarted | Four nodes killed at 19 s; 174 misses before, 139 after |
| 8 | 600 | 15 | 53 / 92 | 0 | 65 / 6 / 0 / 51 | |
| 9 | 2,000 | 15 | 83 / 264 | 0 | 151 / 14 / 0 / 80 | The driver lost 4.1 of 8 vCPUs |
| 10 | 3,000 | 40 | 153 / - | 4.0% | 346 / 28 / 0 / 78 at 6,000/s | 6,000 queries/s from 10 to 25 s: 5,537 complete per second, 412 within 100 ms |
| 11 | 1,000 | 85 | 77 / - | 44% | Monitors restarted | A power loss and a partition. An answer without that site is a miss. Two of 9,645 writes were not acknowledged. |
| 12 | 600 | 15 | 57 / 338 | 0 | 61 / 6 / 0 / 54 | Just after a restart with `encoder_max_documents_per_s = 8000`; the driver's send lag had a p99 of 62 ms |
| **13** | 300 | 635 | 54 / 99 | 0 | 48 / 4 / 33 / 50 | Migration with that setting; recall@10 0.9997; p99 115 ms around the cutover |

**Run 13 is not a main number.** The driver prints "300 queries/s" for it, because it cannot see the settings of remote machines. It has a setting that was chosen after run 5, it passes by 0.9 ms in a single run,
and 24 of its 64 intervals of 10 s exceed 100 ms. Runs 5 and 13 had about 1,470 and 1,800 slow searches, so a longer migration mostly spreads them over more searches.
The default stays: a rate in documents would be fitted to these machines.

## Where the time went

| Phase | Took | Limit | 50% / 90% / last | Computing / kernel / disk / idle / withheld, % | Why the last were last |
|---|---|---|---|---|---|
| Load, until acknowledged | 340 s | 55 s with the index | Half of the documents after 100 s, 90% after 230 | 32 / 13 / 1 / 50 / 5 | The largest sites, which the sizing by search cost gives the fewest cores per document |
| Load, until indexed | 464 s | | | 24 / 10 / 1 / 61 / 5 | The same sites |
| Typical search, run 5 | 57 ms | 34 ms | 24 / 38 / 49 ms | 15 / 9 / 0 / 69 / 7 | A different site each time, 28 ms away, after 1.6 attempts. HTTP, batching and the gateway add 7 ms. |
| Its slowest 1% | 128 ms | 34 ms | 36 / 53 / 99 ms | | A further attempt in 67%. p99 was 128 to 149 ms while nodes embedded, 86 to 103 in the round, and 84 to 97 once most sites were ready. |
| Typical search, run 6 | 95 ms | 34 ms | 30 / 48 / 73 ms | 29 / 17 / 1 / 44 / 9 | A different site each time, after 1.7 attempts. HTTP adds 12 ms, batching 6 and the gateway 3. |
| Its slowest 1% | 507 ms | 34 ms | 45 / 121 / 422 ms | | 2.8 attempts, and 72 ms of queueing. Four sites of 1.9M to 3.3M documents, with 3 or 4 vCPUs per node, are last in 57%. |
| Round, runs 5 and 6 | 36 and 46 s | 17 s without delays or searches | Not measured per site | 5 / 6 / 0 / 84 / 5 in run 5 | Not measured |
| Re-embedding, run 5 | 79 s | | 45 / 58 / 79 s | 17 / 9 / 0 / 66 / 7 for both rows | Nodes with 10M documents |
| Re-embedding and indexing, run 5 | 213 s | | 126 / 190 / 215 s | | Large sites, each with a machine that lost a quarter or more |
| The same, run 6 | 430 s | | 191 / 353 / 431 s | 30 / 17 / 1 / 43 / 9 | Not established; workers had only 52 vCPUs |

Against [88ad08b0](where-the-time-goes.md), on 1.5 times the vCPUs and with another seed: 3,000 queries/s miss 0.5% instead of 68%, 1,000 have a p50 of 57 ms instead of 191, and a migration takes 213 to 430 s instead of 836.
The series does not separate the code's gain from the hardware's.

## What was wrong in the prediction

- **Nodes used 210 vCPUs at 3,000 queries/s, not 400.** The formula came from Zen 3 machines and the older scan. A set cost 1.2 ms on average, so 572 vCPUs should carry the mean load. They were not tried.
- **Spare cores did not buy the tail.** p99 was 461 to 500 ms instead of 280 to 400, with half of the CPU idle. The low rates were better than predicted: 87 to 108 ms instead of 120.
- **The small sites were the bottleneck, not the large ones.** Their nodes have the fewest cores, and two of the three also run a gateway.
- The load took 8 minutes instead of 13, and a migration at 300 queries/s 3.5 instead of 8.

## What to build next

1. **Size every node for a burst on a slow machine,** rather than for its mean cost: move cores from the large sites to the small ones, and give every gateway its own. Untested.
2. **One hedge budget per site, held by its nodes.** The slowest searches make three attempts at a site that is already queueing ([second attempts](second-attempts.md)).
3. **Let the background budget see the tail.** It follows the 75th percentile of one node's queueing, while a search waits for the slowest of 58 sets. It also ignores the 4 GB/s that replicas copy while they embed.
4. **A native transport.** A third of a node's time is its event loop, and HTTP, batching and the gateway add 21 ms to a typical search at 3,000 queries/s.
5. **Machines that withhold nothing.** The simulation puts the sites' p99 at 61 ms without steal, and at 94 to 99 with it. No run can confirm that on these hosts.
