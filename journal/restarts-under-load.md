# Restarts at two thirds of capacity

## Problem

A stress test of commit c6df0b5 failed 8 to 10% of the searches during a rolling restart and an empty node's catch-up.
This continues [catching-up.md](catching-up.md), whose benchmark is now the scenarios of `benchmarks.interference`.

## Changes

| Cause | Change |
|---|---|
| A returning node got its full share at once | Gateways raise its share only while it answers as fast as its peers |
| It reported ready with half of its vectors unindexed, and with 65,536 rows per shard that the first search had to index | It needs at most 65,536 and 16,384 rows in all. A serving node keeps the old limits, so a load does not mark every node. |
| The two remaining nodes verified their snapshots in a thread that held the GIL half of the time | A niced process verifies |
| Only the receiver paced vectors and segments, and a node without searches has no limit | The sender charges its own budget for the active version |
| The empty node's three term threads took 1.1 of 4 cores, and niced threads still delay a gateway that needs 0.85 | A snapshot's rows are indexed on a quarter of the cores |

## Measurements

`python -m benchmarks.interference DIRECTORY capacity restart rolling-restart replacement --documents 1000000 --seed 11 --put-rate 30`.
Two sites and the driver shared four cores. The machine's load average was 25 to 83, and other processes used those cores too.
So the measured capacity varied twofold, and **the runs were not alternated.** Cells are failed searches per run, all of them `overloaded`.

| Build | Capacity; rate | Restart | Rolling restart | Empty node |
|---|---|---|---|---|
| c6df0b5 | 346; 231 | 0, 0 | 0, 0.4% | 0, 0.9% |
| The first row of changes, the second, and cheaper scans | 665; 443 | 0, 0 | 0, 0 | 1.7%, 1.6% |
| Also the verifying process and the sender's pacing | 1,231; 821 | | | 2.5%, 13%, 13% |
| The same | -; 700 | | | 4.9% |
| Also one term thread until the shard is searchable | -; 821, which failed 11% without a fault by then | | | 8%, 12% |
| All, with one term thread to the end | 760; 507 | 0 | 0 | 0, 0 |
| The same | 661; 441 | 0 | 0 | 0, 0 |

The scenario did not reproduce the 8 to 10% of c6df0b5, and this noise hides each change's own gain. The final build was not run at the
highest rate, so its zeros may be due to the lower one. At 400,000 documents, the build of the second row failed no search.

A fault run on saturated cores showed a related wait. A restarted site lacked a few hundred vectors of the active version, and answered after 38 s, because two
workers in the idle class embedded nothing. Such a job now moves its worker out of that class at once. That run was not repeated.

## What stands in the way

Sampled CPU time at 700 searches/s: the gateway's one process took 0.7 to 0.9 of a core and set the capacity, and the catch-up filled the idle third
of the four cores. A gateway that shares its machine with a node then waits for a core. The nodes' budgets cannot see that, because they measure their own queues.
A voter's snapshot is not paced at all, since writes may depend on it.

Where the nodes set the capacity, two of three at two thirds of it have no slack. Plan for half.
