# The tail at 400M documents

This continues [the-400m-proof.md](the-400m-proof.md), whose peak run missed 0.51% of its searches at a p50 / p99 of 94 / 461 ms, with half of the CPU idle.

## The questions for separate machines

**The rehearsal.** Do the scripts work on the present code, including a spare, a resize and the disturbances, and what does an exchange cost where packets cross a tunnel?
One machine has neither the tunnels nor hosts that withhold CPU time. Three sites with three machines each, four machines that join and two drivers are the smallest cluster with every step of the series.

**The series.** With bounded hedges, cheaper exchanges and the backfill off the event loops, does the `consortium` profile serve 3,000 queries/s through a migration with at most 0.1% misses and a p50 / p99 of 80 / 200 ms?
Does it hold after four nodes die, and is p99 within 100 ms at 300 queries/s? What breaks under a bank's heavy work at that peak?
One machine holds less than a tenth of the documents, and the tail is the product of 58 replica sets, 86 gateway processes and their hosts. The layout keeps the last series' 856 vCPUs.

The rehearsal took 8 core-hours and found two faults, both in its scripts. The series took 961.

## Answer

| Default settings, both stall models | 0.2.0's series | This series | Required | |
|---|---|---|---|---|
| Misses at 3,000 queries/s, through a migration | 0.51% | 0.0013% | 0.1% | Met |
| Its p50 / p99, ms | 94 / 461 | 77 / **228** | 80 / 200 | **p99 missed** |
| While half of the sites embed | Not reported | **82 / 238** | 80 / 200 | **Missed** |
| Misses after four nodes are killed | 0.11% in 40 s | **0.26%** in 40 s and in 60 s | 0.1% | **Missed** |
| Main number | 0 | 300, at a p99 of 93 ms | 300 | Met, in one run |
| [`distant`](one-machine-comparison.md#6b2f8cc8-against-release-020), p99 in ms | 408 to 526 | **247**, 158, 193; [later](#the-sustained-interval) 157 to **351** | 200 | **Missed in four of nine** |
| `machine`, misses | 41% to 59% | **64% to 75%** | Report | **Worse** |

**The two series had different machines, and the builds did not alternate.** These were Zen 4 where sampled, against Zen 5. At the peak their hosts withheld 46 vCPUs, against 79, and the least round trip was 1 ms, against 3.
The smallest sites' nodes had four vCPUs instead of three, taken from four larger sites. So the series does not separate the code's gain from the hardware's. The budget ended before a planned run of c35c0dfc on these machines.

## The changes

Each entry has its changes' gains by themselves, and what failed.

| Entry | Largest gain | What it did not reach |
|---|---|---|
| [Bounded amplification](bounded-amplification.md) | Four cores: p99 from 468 ms or more to 182 to 195, without misses | A site hedge still repeats the scans of all sets |
| [The batch interval](batch-interval.md) | An overloaded site's misses from 16% to 31% to at most 0.7% | One batch per bank was only simulated |
| [A gateway's batch](gateway-batch-cost.md), [a message](message-cost.md), [a node's loop](node-loop-time.md) | 7%, 5% to 15%, and 15% less CPU time | The 40% that the simulation asked for |
| [Audit blocks](audit-block-cost.md) | p99 at 4,500 exchanges/s from 34 to 38 ms to 10 to 31 | The two syncs are still in series |
| [The local backfill](local-backfill.md) | An embedding node's loop from 18% to 6% busy | It triples the workers' embedding time |
| [Full-size nodes](full-size-nodes.md) | An index build from 41 to 27 µs per row | |
| [Small sites](small-sites.md) | A put's wake-ups from 41 to 28 | Forty small sites still need 83 ms per query |

## Every run

Commit 6b2f8cc8, CPython 3.13 and seed 131, which had never been used. Every response was checked against the promises, and none broke one. No write went unacknowledged. Scores and recall were computed in runs 4 and 8.
The runs at 3,000 queries/s tuned the interval on this seed, before run 8. From run 5 on, the gateways had a patch with [the sustained interval](#the-sustained-interval), given below in ms for a send time of *s*.

| Run | Queries/s | Seconds | p50 / p90 / p99, ms | Misses | Batches/s | vCPUs: nodes / gateways / workers / withheld | |
|---|---|---|---|---|---|---|---|
| 1 | 1,000 | 12 | 54 / 75 / 109 | 0 | 918 | 99 / 8 / 0 / 40 | |
| 2 | 3,000 | 15 | 73 / 134 / 252 | 0 | 1,869 | 217 / 17 / 0 / 55 | |
| 3 | 3,000 | 20 | 77 / 144 / 265 | 0 | 1,837 | 217 / 17 / 0 / 62 | Eleven machines were profiled |
| **4** | 300 | 376 | 53 / 67 / 93 | 0 | 325 | 46 / 4 / 141 / 33 | Migration; recall@10 0.9995 |
| 5 | 3,000 | 22 | 71 / 128 / 252 | 0 | 1,868 | | 4 + 8*s* |
| 6 | 3,000 | 22 | 73 / 132 / 235 | 0 | 1,845 | | The same, and scan threads at a niceness of 10 |
| 7 | 3,000 | 28 | 78 / 126 / 264 | 0 | 1,444 | 210 / 15 / 2 / 62 | 4 + 16*s*, and that niceness |
| **8** | 3,000 | 579 | 77 / 126 / 228 | 23 | 1,591 | 216 / 16 / 96 / 46 | 4 + 12*s*; the niceness ended at 2 s. Migration; recall@10 1.000 |
| 9 | 3,000 | 400 | 75 / 150 / 552 | 1,545 | 1,608 | 223 / 17 / 0 / 43 | 14*s*, as adopted; [hard cases](#hard-cases) |
| 10 | 3,000 | 440 | 79 / 137 / 281 | 61 | 1,572 | 216 / 17 / 119 / 39 | 14*s*; a spare, a resize and a migration, which the budget cut short |

In run 4, p99 was 100 ms in the round, 97 while half of the sites embedded and 96 around the cutover; five of its 38 intervals of 10 s exceed 100 ms. It had no sustained interval. In the simulation, that rule leaves p99 at this rate unchanged, at 97 ms.
Run 8 had 318 ms around the cutover. Its recall covers the 594 samples under the older version: the exact search took four times as long as planned, and the six others would have doubled it.

## Where the time went

| Phase | Took | Limit | 50% / 90% / last | Computing / kernel / disk / idle / withheld, % | Why the last were last |
|---|---|---|---|---|---|
| Load, until acknowledged | 442 s | 53 s with the index | 231 / 423 / 442 s | 33 / 11 / 1 / 53 / 2 | More work: the last site has 10M documents per node |
| Load, until indexed | 548 s | | | Not measured | Two sites with a machine that lost 22% or 45% |
| Typical search, run 4 | 54 ms | 33 ms | 24 / 37 / 46 ms | 20 / 9 / 0 / 67 / 4 | A different site each time, 29 ms away, after 1.5 attempts. HTTP, batching and the gateway add 7 ms. |
| Its slowest 1% | 114 ms | 33 ms | 32 / 48 / 88 ms | | A further attempt in 62% |
| Typical search, run 8 | 78 ms | 33 ms | 28 / 42 / 57 ms | 34 / 16 / 1 / 43 / 5 | A different site each time, after 1.6 attempts. Batching adds 11 ms, HTTP 7 and the gateway 2. |
| Its slowest 1% | 301 ms | 33 ms | 45 / 67 / 222 ms | | One site, after 2.2 attempts and 41 ms of queueing. HTTP adds 34 ms, batching 26 and the gateway 17. |
| Round, runs 4 and 8 | 35 and 39 s | 17 s without delays or searches | Not measured per site | 5 / 6 / 0 / 84 / 4 and 24 / 15 / 1 / 53 / 7 | Not measured |
| Re-embedding, run 4 | 240 s | 18 s | 109 / 168 / 240 s | 34 / 9 / 0 / 53 / 4 | Nodes with about 10M documents, the last on a machine that lost 28% |
| Re-embedding and indexing, run 4 | 337 s | 37 s | 215 / 316 / 337 s | 23 / 9 / 0 / 64 / 4 | Sites with 9M to 11M documents per node |
| Re-embedding, run 8 | 411 s | 30 s | 165 / 250 / 411 s | 44 / 17 / 1 / 33 / 6 | The same nodes |
| Re-embedding and indexing, run 8 | 532 s | 62 s | 330 / 462 / 532 s | 37 / 17 / 1 / 41 / 5 | The same kind of site |

The limits are calculated. A search needs round trips of 30 and 1 ms, and 2 ms for a scan and a sync. A document takes 25 µs to embed, 27 to index and 22 for its terms, once, and is copied for free.
The fullest set has 10.8M documents and 15 vCPUs, of which searches take about six at the peak. The load was slower than 0.2.0's 340 s, and the migrations than its 213 and 430 s. The local backfill trades that time for the tail.

## What stands in the way

In run 8, 1.7% of the traced searches took over 200 ms. [The slowest 1%](images/400m-slowest-searches.csv) are kept with their stages.

1. **One node cannot carry a full set's scans.** In 68% of those searches, one site answered over 80 ms after nine tenths of the others; without such searches, p99 is 180 ms. In run 3, a set with 9.4M documents per node used 3.3 vCPUs in its scan threads,
   1.2 in its loops and 0.9 in its tunnels, and each node has five. Two of its machines lost 56% and about 20%, and it was last in over half of the slowest searches. When a set's only fast node pauses, or two pause together, a backlog forms that outlasts the pause.
   The loops were at most half busy, so **the scans' cores are the limit now, not the loops.** This needs more cores per large node, more sets, or cheaper scans.
2. **The busiest bank's gateways.** It sends 23% of the searches, but has 56% of those over 200 ms: its p50 / p99 is 97 / 281 ms, against 63 / 161 at the 26 quietest banks. Without it, p99 is 198 ms, and 204 while the sites embed.
   Its gateways' tunnels use nearly as much CPU time as the gateways, and its own nodes also read its hits' documents. We did not separate these two causes.
3. **A second attempt is still the normal case,** and the last site answers 15 ms after the 90%. With the batch interval, that is most of the distance from the limit to p50.
4. **Forty small sites on one machine** [got worse](small-sites.md). The local backfill is the suspect, and was not isolated.

## The sustained interval

Runs 2 and 3 showed a p50 of 110 ms at the busiest bank, and 62 at the quiet ones. The interval allowed batches to take about two thirds of a gateway's loop, and the tunnel beside it needs as much again, which no lag shows.
A constant longer interval would delay searches at light load. So a burst of three batches keeps the short interval, and the average rate is bounded.

| Sustained interval, ms | Batches/s | p50 / p90 / p99 at the busiest bank | Median of the p99s of 2 s |
|---|---|---|---|
| None: runs 2 and 3 | 1,850 | 110 / 194 / 316 | 218, 245 |
| 4 + 8*s*: runs 5 and 6 | 1,860 | 93 / 169 / 288, 113 / 196 / 310 | 204, 220 |
| 4 + 16*s*: run 7 | 1,444 | 100 / 157 / 296 | 172 |
| 4 + 12*s*: run 8, with a migration | 1,591 | 97 / 158 / 281 | |

**The evidence is thin:** single runs, while the slow machines changed, and one pause decides a short run's p99. The simulation gives 76 / 163 ms with the rule and 75 / 166 without. The adopted 14*s* equals run 8's rule at the send time there, which the batching waits put at about 2 ms, but spares consortia of few sites.

On `distant` with 1M documents and seed 7131, at 1,000 queries/s through a migration, the rule made no difference beyond the spread. The runs alternated on an idle machine, without a miss or a broken promise.

| Commit | p99, ms | While the sites embed | Withheld cores |
|---|---|---|---|
| 6b2f8cc8 | 351, 157, 183 | 578, 250, 281 | 0.7, 0.2, 0.1 |
| b4600e10, with the rule | 217, 170, 262 | 474, 239, 457 | 0.1, 0.2, 0.8 |

**A niceness for the scan threads** seemed to remove the slowest site from the tail. It was a wrong guess: by run 7, that site's machines were no longer among the twelve slowest. It would also rank long scans above short ones, so it was dropped.

## Hard cases

At 3,000 queries/s, one after another, in runs 9 and 10. From the kills on, the second largest site lacked a node. Before them, p50 / p99 were 68 / 144 ms.

| Case | Searches: p50 / p99, ms | Misses | |
|---|---|---|---|
| 6,000 queries/s for 15 s | 198 / - | 1.2% | 5,903 complete answers per second. One small site had 85% of the misses. p99 was 259 ms in the next 5 s, and then 155. |
| One node killed in each of the four largest sites: first 10 s | 71 / 254 | 0 | |
| The same, for 60 s | 74 / 621 | **0.26%** | Two episodes of 1 to 2 s, each at a site with a dead node. A pause of a second node is the likely trigger; the pauses are not logged. |
| Three of them restart | 67 / 180 | 0 | |
| 16 clients load documents of up to 200 joined texts | 81 / 256 | 0 | 4,850 documents in 40 s; a request of 50 took up to 19 s |
| 64 clients delete single documents | 71 / 182 | 0 | 647 deletes/s, at a p99 of 300 ms |
| 2,000 watches are created | 73 / 203 | 0 | In 41 s |
| Four clients screen 64 names and 64 accounts per search beside them | 80 / 261 | 0 | 78 searches, of up to 5.8 s. They found every known account, and all 20 expected events arrived. |
| A spare takes over 10M documents | 73 / 210 and 73 / 221 | 0 | About 330 s after the delay of 300 s; four minutes of that were the term index |
| The 28.6M site starts to grow from 9 to 12 nodes: its nodes restart | 82 / 552 | 61, in one second | The round beside it took 113 s instead of 39, unexplained |
| Its moves, beside the re-embedding | 79 / 236 | 0 | **Unfinished:** 12% done after 380 s and 42% after 420, when the budget ended. So no cutover was observed. |

The former spare logged one failed erasure pass: a compaction left a file in place. The pass raised an error, as it should, but we did not see whether the next one succeeded.
