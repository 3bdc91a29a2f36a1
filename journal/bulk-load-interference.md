# A bulk load and other banks' searches

## Problem

Every search waits for every bank, so a load at one bank delays all. Two causes were open.

1. Only the term index's backlog paced a load. It took all the CPU time that it could get.
2. An index ran one build at a time. At 10M rows a merge takes minutes, and every search scanned the rows that arrived meanwhile exactly,
   at 13 ns each. We found this by reading; a small site does not show it.

## Decisions

- **Bulk puts use the [background budget](background-budget.md).** A byte counts five times: a leader receives it and sends it twice,
  and follows two other leaders. A second controller for loads would have competed with the backfill's for the same signal.
- **A large rebuild leaves out the tail,** which further jobs index above it. A job that is at most four times its tail still includes it,
  so a load without searches costs about what it did.
- **While searches arrive, bulk puts wait for a long tail.** The limit follows the search rate, so one analyst hardly slows a first load.
  Version probes no longer count as searches.

A merge omits rows that were overwritten by puts beyond its own range. So a node that copies a peer's segment now also waits until it
has applied as many deletions as the segment reflects.

## The tail, in a model

The real planner, with 6M rows offered to a node of 10M at 10,000 per second. A build takes 0.5 s and 30 µs per row, on a core of its own.
The model has no timeout, whereas a real put waits at most 15 s.

| Concurrent merges | Pacing at 32,768 rows | Rows/s | Tail: median / maximum | Segments: median / maximum | Cores |
|---|---|---|---|---|---|
| No | No | 10,000 | 960,000 / 3,675,000 | 2 / 2 | 1.2 |
| Yes | No | 10,000 | 623,000 / 1,419,000 | 2 / 3 | 1.8 |
| No | Yes | 3,100 | 33,000 / 33,000 | 4 / 5 | 1.0 |
| **Yes** | **Yes** | 8,700 | 22,000 / 33,000 | 9 / 21 | 2.8 |

Pacing protects the searches, and concurrency gives the load its speed back. The price is more CPU time in the worker, and more segments per search
during the load.

## Measurements

`python -m benchmarks.interference DIRECTORY steady bulk-load --documents 1000000 --seed 11 --put-rate 30 --search-rate 100 --load 160000 --jobs 1`.
Both sites and the loader shared four cores of a machine with a load average of 30 to 75. The runs were not alternated, and the new build
also has the cheaper scans and exchanges, so the pacing's gain is not isolated.

| Build | p99 without the load, ms | With it: p50 / p99, ms | Failed searches | Documents/s |
|---|---|---|---|---|
| c6df0b5 | 54 | 121 / 842 | 13 of 1,552 | 10,500 |
| New | 18 | 26 / 147 | 0 of 1,851 | 8,600 |
| New, second run | | 23 / 123 | 0 of 1,828 | 9,100 |

**That misses 100 ms.** The load ran at about the budget's minimum, so pacing had nothing left to take. No run had separate machines.
An entry of 1,024 documents also holds all three replicas' loops at the same moment, so no hedge helps. Smaller entries would change
the idempotency keys of a retried request across the upgrade.

## The tail was the term backlog

We expected the entries' time on the event loops. But traces of the slowest searches showed almost no queueing, and a profile showed scan threads in `build_segment`: a hybrid search first indexes the rows that await the term index's builder.
That takes 12 ms per entry, and the limit of 3 MiB allowed six. Every replica has the same backlog, so hedges only repeated the work. The budget saw none of it, because it is no queueing delay.

While a node gets five searches a second, its limit is now 256 KiB, so each leader adds one entry at a time. On an idle 32-core machine, with three cores per node, 200 searches/s from the other site, and loads of 130,000 documents into a site that grew from 375,000 to 1.2M, alternately:

| Limit | p50, ms | p99, ms | Slowest, ms | Documents/s |
|---|---|---|---|---|
| 3 MiB | 15, 14, 14 | 75, 105, 54 | 107, 160, 107 | 11,800, 11,200, 14,600 |
| **256 KiB** | 14, 16, 12 | 49, 56, 54 | 68, 74, 76 | 12,900, 13,000, 12,100 |

In the same runs, p99 was 42, 41 and 37 ms during a round, 18 to 24 during the build, and 15, 16 and 16 around the cutover. No search failed. These sites have no delay between them, so a distant bank adds its round trip.
What remains is one entry's 12 ms, and about 17 ms on the event loop. Nodes that share their cores with other load can still exceed 100 ms: two runs on the shared machine had 121 and 55, against 102 and 61.
The budget's minimum is part of that (`test_bulk_load_keeps_slowing_while_searches_saturate_the_event_loop` is an expected failure). Without it, a load would pass only at its 15 s limit, all at once.
A leader can now [split an entry](bugs/puts-are-paced-by-count.md), which could shorten those 12 and 17 ms too. That was not tried for prose, because no machine was quiet enough to measure a p99.
