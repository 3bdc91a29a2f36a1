# Reads by row share jobs

## Problem

One site on a 32-core machine had a p99 of 250 ms or more from 1,000 queries/s, with idle cores, even after [its Python threads were capped](scan-acceptance.md#the-cause-a-convoy-at-the-gil).

A probe in each server logged every gap of over 30 ms between the runs of a 5 ms timer, with the loop's CPU time and the stacks that a second thread saw. At [the large site](site-profile.md#at-c413f57c),
1,000 queries/s and a migration, the six nodes' loops were in such gaps for half of the time, of up to 635 ms, but ran for only 28% of them.

| The loop was seen | Share of the gaps |
|---|---|
| After a TLS read or write | 38% |
| In the event loop's own code, which includes its polling | 19% |
| After handing a scan to the native threads | 8% |
| Indexing new rows, writing vectors, counting missing rows | 1% to 2% each |

So no callback was long: a turn consisted of hundreds of waits for the GIL. The other threads were reading documents (`READ_ROWS`) or running scans. On a small site, reads caused about nine tenths of those threads' context switches:
five per job, because a job reads each shard separately and takes the GIL back after each. A longer turn receives more requests, whose jobs lengthen the next turn.

**Wrong guesses:** garbage collection (1.4 s in 169 s of gaps), major page faults of the loop (40 in seven minutes), and merges or unindexed rows. The only long callback was the 4 s in which a restarting node builds its id tables, before it serves.

Other banks' searches read no documents unless the site releases fields, and few of a site's own hits survive the merge of 40. So this limits a site that is alone or dominant, and not the `consortium` profile.

## Options

| Option | Verdict |
|---|---|
| Read in the event loop while reads are quick | Not built: it needs no hand-off, but a slow disk would then hold the loop, and reads would take a tenth of it per 1,000 queries/s |
| A request joins a job that is still queued | Not built: that happens only once both threads are saturated, when they already contend for the GIL without a pause |
| One native call for all shards | Not built: rocksdict offers no C interface |
| **At most two jobs between their submission and their delivery in the loop; later requests share the next** | A turn then sees the hand-offs of two jobs, however long it is. An idle node starts each read at once, as before. |

A request for over 64 rows keeps a job of its own, in time slices, so that it cannot delay the small ones. The earlier behaviour is the variant `read_rows_separately`.

## One node

`python -m benchmarks.read_load`: reads of ten rows in four shards, and twice as many pings. Three alternated runs of 4 s on a 32-core machine with a load of 20 to 39, CPython 3.11. p99 in ms; "-" is a timeout or refusal.

| Reads/s | Separate: reads | Shared: reads | Separate: pings | Shared: pings |
|---|---|---|---|---|
| 500 | 8.6, 3.0, 3.9 | 9.2, 2.7, 7.9 | 4.4, 1.0, 1.3 | 5.1, 1.0, 4.5 |
| 1,000 | 92, 5.1, 5.5 | 10, 18, 10 | 28, 1.8, 1.9 | 3.4, 4.8, 5.5 |
| 2,000 | -, 17, 17 | 17, 15, 17 | 69, 8.5, 7.8 | 7.2, 4.2, 6.9 |
| 3,000 | -, -, - | 14, 13, 25 | 416, 25, 27 | 5.1, 4.5, 8.1 |

The collapse is gone. Below it, the differences are within this machine's noise, and two of three runs were worse.

## The site

The `site` profile with 1M documents, seed 17, six nodes and nine gateways, at 1,500 queries/s without stalls. Three alternated runs of 8 s on an otherwise idle 32-core EPYC machine, CPython 3.13.
The first variant lacks both this change and [each client's own order of gateways](client-hedging.md#clients-that-move-together), which were not separated here.

| | p50, ms | p99, ms | p99 from the gateway to the site and back, ms | Cores withheld by the host |
|---|---|---|---|---|
| Without both | 38, 145, 44 | 375, 762, 356 | 100, 195, 217 | 0.4, 4.5, 0.1 |
| With both | 30, 21, 19 | 341, 211, 133 | 125, 85, 45 | 2.2, 0.2, 0 |

**On a quiet host the p99 halves, but it still exceeds 100 ms with 20 idle cores.** The loops use 0.4 cores each on average, and a burst doubles that. In a burst, a gateway's batch also needs over 64 rows, so its request is not shared.
On the development machine such a job took four times its CPU time, since it takes the GIL back for each shard of each 64 rows.

Larger steps would halve those hand-offs, but with documents of 256 KiB a step of 256 rows would hold 64 MiB, so we left them. What remains is to read documents in the native threads, or to keep the GIL during TLS calls. Neither the change nor the remaining tail was measured at 30M.
