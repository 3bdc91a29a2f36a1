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
