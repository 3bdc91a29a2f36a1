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
[one-machine.md](../docs/performance/one-machine.md) has the commands. The commits alternated, each repetition restarted its cluster, and cells list the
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
