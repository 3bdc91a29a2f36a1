# What a migration does to a node's event loop

## Problem

On separate machines, p99 was 648 ms around the cutover and about 350 ms in a round's first minute, with no profile.

## Method

One site of three nodes, 8 shards and 300,000 documents, with two search clients and one client that puts and deletes,
through a round, a build and a cutover. A preloaded library recorded the thread CPU time of every GIL hold, event-loop
turn and `munmap`, with Python stacks. Each figure is one run on a shared 32-core virtual machine, and indicative only.
While that machine was saturated, even trivial calls showed 2 to 14 ms of CPU time, so the table has quiet runs.

## Event-loop turns over 2 ms, on all three nodes

| Variant | During the build | Backfill | Search p99, build / cutover |
|---|---|---|---|
| The background budget alone, blocks of 1,024 rows | 462 | 6 to 7 s | 7.9 / 6.7 ms |
| With the changes in the next table | 397 | 6 to 7 s | 8.3 / 7.8 ms |
| Those, and one block in flight per owner | 450 | 7 s | 8.5 / 7.7 ms |
| **Those, and blocks of 256 rows** | 85 | 6 to 7 s | 8.5 / 8.2 ms |

Before the round, p99 was 6.5 to 10.7 ms. So at this size **no variant shows the migration in search latency, and the
648 ms were not reproduced.** Resuming each step in a turn of its own changed the backfill's stack samples from 592 to
544 on the saturated machine, which is within the noise, and was dropped.

## Each cause by itself

| Cause | Before | After | Change |
|---|---|---|---|
| Unmapping 256 MiB of small pages, in whichever thread dropped the last reference: possibly a search ending on the loop | 28.5 ms in one call | At most 1.2 ms per call | One thread releases index mappings in slices |
| Longest log `fdatasync` beside a write of 512 MiB | 175, 224 ms | 20, 39 ms | A flush every 4 MiB. The write takes 1.3 s, not 0.4 to 1.1. |
| Verifying a requested block that has no vectors yet, which allocated its huge page | 40 stack samples | 7 | Absent blocks are not read |
| Checking 1,024 vectors for infinities | 0.39 ms | 0.05 ms | A NumPy mask. The second figure also omits the column's growth. |
| Allocating a huge page for a write | Up to 10 ms | Not isolated | The next page is prefetched |
| Page faults of a new segment | After the node could report ready | Before | The segment is loaded in a thread, then installed |

## Wrong guesses, and what remains

- Starting the worker from a process with 1 GiB resident took 1.9 ms, so it stays as it is.
- No garbage collection exceeded 2 ms in the quiet runs, and no stack pointed at audit writes.
- The first write to each new column still takes a page fault of 3 to 5 ms, and a TLS handshake up to 4 ms.
- By reading: a shard's id table is rehashed on the loop whenever it doubles, and a term segment is unmapped in one call.
