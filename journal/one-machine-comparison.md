# The distant profile, and the rebuilt search path on one machine

## Where the delay comes from

Latency needed a check that costs one machine, needs no privileges, and also measures release 0.1.0 (315b27b).

| Option | Outcome |
|---|---|
| netem | Needs privileges, and the kernel lacked it. |
| Timers in the servers' event loops | Not built: they load the measured loops, round to milliseconds, and stop with a paused node. |
| A relay process per server | Chosen. In series 1, all relays together used 20 to 22 s of CPU per 30 s run with 315b27b, and 47 s with 43650bd. |

## Method

Each series had a fresh 32-core AMD EPYC virtual machine (family 25, model 1) with CPython 3.13, 2M documents, seed 7 and both stall models.
The commands are [below](#commands-of-series-1-to-4). The commits alternated, each repetition restarted its cluster, and cells list the
repetitions in order. 315b27b injects request stalls itself, so its router knows of them; it scanned 1% more for hedges, and 43650bd 11%.
No run broke a promise. The full sizes were not tried, for lack of disk.

## Series 1 and 3: `distant` at 1,000 queries/s

Runs last 30 s, or about 125 s with a migration, after a warm-up of 5 s. The newer commits traced 10% of the searches.

| Series | Commit | Ranking | p50, ms | p99, ms | CPU ms per query | Of that, nodes | Stolen cores | Warm-up p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 315b27b | Dense | 57.0, 57.4, 57.3 | 72, 88, 99 | 3.6, 4.0, 3.9 | 2.2, 2.4, 2.3 | 0 | 102, 99, 108 |
| 1 | 43650bd | Dense | 37.8, 37.3, 37.2 | 99, 76, 64 | 11.4, 11.3, 11.1 | 9.1, 8.9, 8.7 | 0.4, 0.1, 0 | 86, 62, 50 |
| 3 | 315b27b | Dense | 56.9, 57.2, 56.2 | 96, 85, 80 | 3.6, 3.9, 3.3 | 2.1, 2.3, 2.0 | 0 | 92, 102, 101 |
| 3 | 877ecd2 | Dense | 40.6, 39.1, 60.2 | 77, 54, 460 | 10.7, 10.1, 10.4 | 8.3, 7.6, 7.7 | 2.0, 0.1, 9.6 | |
| 3 | 877ecd2 | Hybrid | 41.0, 40.8, 70.7 | 73, 73, 514 | 12.7, 12.4, 13.7 | 10.2, 10.0, 10.9 | 0, 0.1, 8.4 | 139, 65, 52 |
| 3 | 877ecd2 | Hybrid, migration | 41.9, 41.6, 80.0 | 97, 89, 362 | 16.9, 16.5, 17.4 | 11.3, 11.0, 12.0 | 0, 0.1, 7.7 | |

- The third hybrid run refused 17 queries. No other run had a miss.
- The two finished migrations had a p99 of 93 and 112 ms around the cutover, and re-embedded 5,200 documents/s. We aborted the third at 120 s,
  which is also what the others needed, so that timeout was too short.
- A further attempt at a site caused 97 to 100% of the slowest 1% with 43650bd. With 877ecd2 the gateway stage caused 6 to 52%, and the dense p50 is
  2 to 3 ms higher. We suspect the document fetch after the merge (749321d), but did not isolate it.
- Hybrid ranking raised nDCG@10 from 0.57-0.61 to 0.75 for short queries and from 0.08-0.11 to 0.94-0.95 for identifiers. It lowered that of long queries by 0.01 to 0.02.

## Series 2 and 4: `machine` without a migration

Runs last 15 s in series 2 and 12 s in series 4, with recall checked on 200 and 100 queries (at least 0.993). Series 4 has no runs of 315b27b.

| Series | Commit | Ranking | Queries/s | p50, ms | p99, ms | Misses | CPU ms per query | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 2 | 315b27b | Dense | 300 | 54.8, 55.7, 54.7 | 73, 74, 74 | 0 | 14.4, 14.4, 14.2 | 0 |
| 2 | a482c7b | Dense | 300 | 15.3, 15.8, 15.2 | 43, 42, 40 | 0 | 40.2, 41.7, 40.1 | 0 |
| 2 | a482c7b | Hybrid | 300 | 17.8, 17.9, 17.4 | 48, 55, 52 | 0 | 48.3, 47.3, 46.4 | 0 |
| 4 | 8537feb | Hybrid | 300 | 20.5, 16.8, 18.4 | 99, 48, 70 | 0 | 56.0, 48.3, 48.7 | 0.1, 0, 0 |
| 2 | 315b27b | Dense | 1,000 | 59.6, 59.2, 60.1 | 77, 76, 77 | 0 | 8.1, 7.8, 8.2 | 0 |
| 2 | a482c7b | Dense | 1,000 | 259, 124, 116 | inf, 638, 553 | 359, 31, 35 | 27.4, 27.1, 28.3 | 1.4, 0, 0 |
| 2 | a482c7b | Hybrid | 1,000 | 389, 318, 356 | inf | 1,123, 890, 1,014 | 29.5, 29.6, 29.2 | 0.1, 0, 0 |
| 4 | 8537feb | Dense | 1,000 | 257, 95, 103 | inf, 442, 513 | 260, 5, 8 | 27.4, 28.1, 27.8 | 0.8, 0, 0 |
| 4 | 8537feb | Hybrid | 1,000 | 279, 296, 380 | inf | 320, 554, 707 | 28.2, 29.1, 28.8 | 0 |

**The lower median costs capacity on shared cores.** At 1,000 queries/s the nodes need 24 ms per dense query instead of 6. Our guess, which we did
not isolate, is the batch size: 315b27b waited about 40 ms for a batch, while 43 lightly loaded gateways now send most queries at once.

8537feb makes the batch interval three times the queueing delay (dc85584). It refuses somewhat fewer queries, but the CPU time is the same
and the machine is still overloaded. `distant` was not repeated with that change, and no rate between 300 and 1,000 was tried.

## Other costs

| | 315b27b | Newer commit |
|---|---|---|
| Disk, series 1 and 2 | 10.7 and 13.6 GB | 13.7 and 17.2 GB |
| Heap, series 1 and 2 | 5.1-5.4 and 17-18 GB | 5.8-6.2 and 20-22 GB |
| Loaded documents/s, series 1, 2 and 3 | 45,900, 94,200, 80,000 | 41,000, 55,800, 67,400 |

Both commits loaded at the same time on one machine, so those rates are only indicative. 8537feb alone loaded 74,700 documents/s.
We did not examine the larger disk use.

## Commands of series 1 to 4

```sh
run="python -m benchmarks.run --documents 2000000 --seed 7 --load-processes 2"
$run --profile distant --directory data/d --rounds 3 --no-migration --min-duration 30   # also --ranking dense
$run --profile distant --directory data/d --stop                                        # with a migration
$run --profile machine --directory data/m --rounds 2 --no-migration --min-duration 12 --rate 300 --stop
```

For another release, add `--tenbridge PATH` and use a new directory.

## Three sites, before and after durable audit records

`python -m benchmarks.run --profile smoke --documents 600000 --rate 300 --seed 7`, on an otherwise idle 32-core AMD EPYC with CPython 3.11.
The two commits ran alternately, and each cell lists their three runs. No query failed.

| | Commit 4c9f90c | Commit 7860e9d, with complete candidates, verified reads and durable audit records |
|---|---|---|
| Servers' CPU per query, ms | 13.4, 13.5, 13.6 | 20.6, 19.5, 19.7 |
| Search p50, ms | 9.7, 9.8, 9.9 | 20.5, 18.0, 19.1 |
| Search p99, ms | 35, 36, 38 | 78, 69, 74 |
| Put p50, ms | 8.6, 8.7, 8.7 | 19.2, 16.5, 17.5 |
| Delete p50, ms | 8.1, 8.2, 8.3 | 18.2, 15.5, 16.6 |
| Bulk puts, 1,000 documents/s | 50, 60, 77 | 41, 46, 51 |
| Anonymous memory, GB | 3.1, 3.2, 3.1 | 3.8, 3.8, 3.7 |
| Recall@100 | 0.968, 0.981, 0.964 | 1.0000, 1.0000, 0.9997 |

## Release 0.2.0 against c6df0b5 and the first baseline

The final source is 9b5d362d. One 32-core AMD EPYC virtual machine (family 25, model 1, no AVX-512) with CPython 3.11.7 ran `distant` with 1M documents, 3 rounds and seed 4177,
which nothing had been tuned on. [one-machine.md](../docs/performance/one-machine.md) has the commands. Each repetition restarted its cluster. No run broke a promise or failed a write.

- Each commit ran its own driver, on the same corpus. Only the final driver hedges searches across a site's gateways, which added 8 to 9% of them at 1,000 queries/s.
- 9c5441c ranks densely, and its router knows of a delayed shard request in advance. It has no `distant` profile, so it ran `--profile machine --sites 10 --pairs 20000 --gateways-per-site 2`,
  with c6df0b5's `benchmarks/stalls` on its `PYTHONPATH`, and `site_delays.py` hooked after `Network.__init__`. Its nodes and gateways need 50 ms per query, so it got 100 queries/s.
- The three clusters were prepared at once, which exceeded our limit of 300 s, so the first round completed the preparation. The virtual CPUs also waited 1,290 s for the host in that round,
  against 38 and 293 s in the others. It is pessimistic for all three commits.

In the order of the runs. A dash is an infinite latency.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Misses | CPU ms per query (nodes, gateways, workers) | Re-embedded documents/s | Recall@10 | Put p50 / p99 | Driver's lag, p99 | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9c5441c | 100 | 54 | 63 / 425 | 90 | 10 of 5,422 | 153 (57.5, 7.1, 87.9) | 8,775 | 0.9945 | 24 / 579 | 17 | |
| c6df0b5 | 500 | 15 | 79 / 293 | No migration | 0 of 8,165 | 29.1 (24.3, 4.8) | | 1.0000 | 46 / 399 | | |
| c6df0b5 | 1,000 | 130 | 169 / - | No cutover | 1,739 of 128,335 | 21.9 (17.2, 3.1, 1.5) | Unfinished | 1.0000 | 103 / 866 | 56 | 4.1 |
| Final | 500 | 15 | 43 / 180 | No migration | 0 of 8,245 | 21.7 (16.5, 5.2) | | 0.9995 | 14 / 221 | | |
| Final | 1,000 | 110 | 61 / 749 | 326 | 0 of 108,260 | 20.9 (14.0, 4.4, 2.6) | 4,870 | 0.9997 | 30 / 609 | 107 | 1.9 |
| 9c5441c | 100 | 42 | 46 / 137 | 94 | 0 of 4,111 | 161 (48.5, 5.9, 106) | 11,179 | 0.9967 | 14 / 276 | 8 | |
| c6df0b5 | 500 | 15 | 46 / 125 | No migration | 0 of 7,471 | 28.5 (23.8, 4.4) | | 0.9990 | 16 / 197 | | |
| c6df0b5 | 1,000 | 130 | 88 / 404 | No cutover | 330 of 130,252 | 23.6 (18.3, 3.5, 1.7) | Unfinished | 0.9997 | 45 / 436 | 9 | 0 |
| Final | 500 | 15 | 41 / 52 | No migration | 0 of 7,451 | 19.3 (14.9, 4.3) | | 1.0000 | 12 / 166 | | |
| Final | 1,000 | 78 | 48 / 554 | 285 | 0 of 77,889 | 21.2 (13.6, 4.3, 3.3) | 7,433 | 0.9990 | 18 / 500 | 87 | 0 |
| 9c5441c | 100 | 37 | 43 / 103 | 90 | 0 of 3,546 | 152 (42.5, 5.1, 104) | 13,941 | 0.9965 | 11 / 154 | 5 | |
| c6df0b5 | 500 | 15 | 52 / 153 | No migration | 0 of 7,968 | 30.3 (25.5, 4.8) | | 0.9985 | 20 / 207 | | |
| c6df0b5 | 1,000 | 130 | 111 / 637 | No cutover | 301 of 130,737 | 22.4 (17.3, 3.3, 1.7) | Unfinished | 0.9995 | 61 / 509 | 19 | 2.0 |
| Final | 500 | 15 | 41 / 53 | No migration | 0 of 7,950 | 18.7 (14.5, 4.3) | | 1.0000 | 13 / 113 | | |
| Final | 1,000 | 97 | 55 / 454 | 619 | 0 of 96,928 | 21.7 (14.3, 4.5, 2.9) | 5,606 | 0.9998 | 23 / 416 | 67 | 0.2 |

- At 500 queries/s the final commit needs a third less CPU, all of it at the nodes, and its p99 is under half in the two quiet rounds.
- **At 1,000 queries/s its p99 is no better.** In the quiet second round it was worse, 554 against 404 ms, while c6df0b5 refused 0.25% and did half as much of a migration.
  The driver's own lag was also higher with the final commit. We did not isolate either cause.
- **nDCG@10 fell:** from 0.750-0.756 to 0.722-0.730 for short queries, and from 0.96 to 0.92 for identifiers. Long queries stayed at 0.82 to 0.84. We did not examine it; rounds with seven or more members
  now [train only on words that three banks hold](names-in-models.md). The baseline scored 0.37-0.45, 0.06-0.09 and 0.74-0.80.
- Peak anonymous memory was 7.9-8.4 GB for the baseline, 10.4-10.6 for c6df0b5 and 10.3-10.7 for the final commit.
- A rehearsal with seed 7 gave 43 / 99 ms for the baseline, and 50 / 405 ms without a miss for commit 9d1248aa.

### The `machine` profile

One run of the final commit on another such virtual machine, directly after the bulk load: 2M documents, one round, seed 4177, 1,000 queries/s and `--migration-timeout 90`.
**49,741 of 92,015 queries were misses:** 39,459 unanswered, 9,368 refused with 429, 804 partial and 110 with 503. The round committed after 72 s, and no cutover followed. No promise was broken.

The servers used 28.2 ms of CPU per offered query (nodes 20.4, gateways 3.9, workers 3.9), and 41 GB of anonymous memory. Recall@10 was 0.9998. The driver was starved too: its lag had a
median of 292 ms and a p99 of 2.2 s, which accounts for some of the unanswered queries. No lower rate was tried.

## The loss of nDCG@10 is not only the vocabulary filter

The filter applies from seven sites on, so six sites should show no loss if it were the cause. `machine` with 200,000 documents, 20,000 pairs per site, three rounds and seed 4177, alternated on an idle machine:

| nDCG@10 of short queries | c6df0b5 | de024c0f | Mean change |
|---|---|---|---|
| Six sites | 0.755, 0.750, 0.751 | 0.747, 0.737, 0.746 | -0.009 |
| Seven sites | 0.762, 0.754, 0.751 | 0.743, 0.742, 0.745 | -0.013 |

The guess was at best incomplete: the loss exceeds the allowed 0.005 without the filter too. Recall@10 against exact search was at least 0.9993 in every run, so the scan's pruning is not the cause; the model or its score is.
Long queries and identifiers lost nothing here. [Omitted terms](omitted-terms.md) and the changes to training remain as candidates.

## 6b2f8cc8 against release 0.2.0

Each profile had a fresh 32-core AMD EPYC virtual machine (family 25) with CPython 3.11.7, and seed 6029, which nothing had been tuned on. [one-machine.md](../docs/performance/one-machine.md) has the commands.
Both commits ran under the driver of 6b2f8cc8, so **0.2.0 also had the newer client's hedges.** Each run restarted its cluster, which then idled for 10 or 15 s. No run broke a promise. [small-sites.md](small-sites.md) has the profiles.

`distant` with 1M documents at 1,000 queries/s, in the order of the runs:

| Commit | Window, s | p50 / p99, ms | While the sites embed | p99 around the cutover | Misses | CPU ms per query (nodes, gateways, workers) | Round; build, s | Recall@10 | Put p50 / p99 | Driver's lag, p99 | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4a4d75ae | 118 | 65 / 461 | 160 / 1,059 for 6 s | 256 | 0 of 118,189 | 21.3 (14.4, 4.5, 2.5) | 54; 58 | 0.9998 | 35 / 410 | 60 | 1.5 |
| 6b2f8cc8 | 101 | 56 / **247** | 88 / 530 for 11 s | 146 | 0 of 100,685 | 21.3 (13.8, 4.2, 3.4) | 37; 58 | 0.9998 | 22 / 244 | 17 | 0.8 |
| 4a4d75ae | 100 | 57 / 526 | 221 / 1,214 for 6 s | 157 | 1 of 99,865 | 21.8 (14.4, 4.5, 2.9) | 44; 49 | 0.9992 | 27 / 420 | 81 | 0.4 |
| 6b2f8cc8 | 88 | 49 / 158 | 70 / 207 for 10 s | 134 | 0 of 88,361 | 21.4 (13.5, 4.1, 3.7) | 33; 49 | 0.9992 | 16 / 189 | 8 | 0 |
| 4a4d75ae | 84 | 49 / 408 | 170 / 825 for 4 s | 205 | 0 of 84,536 | 21.8 (14.0, 4.5, 3.3) | 39; 39 | 0.9997 | 19 / 350 | 52 | 0 |
| 6b2f8cc8 | 88 | 46 / 193 | 78 / 334 for 8 s | 112 | 0 of 88,479 | 20.9 (13.1, 4.0, 3.7) | 31; 51 | 0.9997 | 14 / 209 | 8 | 0 |

**The required p99 of 200 ms held in two of the three runs,** and in none while the sites embedded. The CPU time per query is the same, so the mean load is still 23 to 24 of 32 cores, and a burst still saturates the machine.
While they embed, 30 workers take 7 to 10 cores at idle priority. We suspect that they slow the searches through shared caches and sibling threads, but did not isolate that.

`machine` with 2M documents at 1,000 queries/s. No run reached a cutover within its timeout of 90 s.

| Commit | Window, s | Misses | Unanswered; 429; other 503 and partial | Unacknowledged writes | Commit, s | CPU ms per offered query | Recall@10 | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 4a4d75ae | 90 | 59.5% | 52,064; 1,157; 98 | At most 0.1% | None | 26.4 | 0.9995 | 2.1 |
| 6b2f8cc8 | 90 | 63.9% | 35,649; 16,744; 5,001 | At most 0.1% | None | 25.6 | 1.0000 | 1.8 |
| 4a4d75ae | 91 | 54.7% | 44,934; 4,287; 668 | At most 0.1% | 87 | 26.6 | 0.9995 | 1.1 |
| 6b2f8cc8 | 126 | 74.9% | 55,264; 19,250; 20,135 | 9.2% | 64 | 28.7 | 0.9997 | 0 |
| 4a4d75ae | 90 | 41.1% | 17,611; 18,138; 1,374 | At most 0.1% | 75 | 28.5 | 0.9995 | 0 |
| 6b2f8cc8 | 135 | 68.6% | 49,854; 26,677; 16,742 | 4.5% | 73 | 28.6 | 0.9997 | 0 |

**The newer commit is worse on a machine that it saturates.** Two of its windows lasted longer, because the driver's own requests were delayed, so they also hold more of the build.

One further run of 6b2f8cc8, with the tuning seed and no stolen time, shows when. It answered 345 to 736 searches per second until the commit at 76 s, 123 and 30 in the next two intervals of 5 s, and **then none for 50 s.**
Workers took 4 to 9 cores, the busiest loops waited for a core three quarters of the time, and the nodes counted 2,094 lapsed leases. We suspect the local backfill: 120 workers embed three times the rows, and a starved one leaves the idle class.
We did not isolate that. 0.2.0's windows held at most 15 s of a build, so they do not show that it would survive one. But the first pair had no commit, and only the newer commit lost coverage in it.

On two saturated cores, with four sites, 20 gateways and no migration, the order is the opposite. In one run each, c35c0dfc and 6b2f8cc8 missed 4.3% and 0 at 220 queries/s, and 39% and 19% at 300.

Two runs of be512397, which has a longer sustained batch interval, were to measure that interval and to isolate the local backfill. **The host spoiled both.** With the defaults it withheld 11.1 cores: 97% of the searches were misses,
1.1% of the writes were not acknowledged, and no round was committed in 111 s. With the shared backfill (`reembed_rate_limit=1000000`) it withheld 5.7: 83% were misses, and the commit came at 100 s.
The next 10 s had about 200 answers per second and the run only 4 lapsed leases, which fits the suspicion but is too short to confirm it.
