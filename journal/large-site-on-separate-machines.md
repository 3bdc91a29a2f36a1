# A large site, and its resize, on separate machines

## Questions

Two failures at scale were never explained, and one 32-core machine cannot explain them: there, the nodes, the gateways and the driver compete for the same cores.

1. A site of 30M documents missed 22 to 25% of 1,500 queries/s. Does it serve 1,500 and 3,000 on the machines that the sizing guide prescribes, and with how much CPU?
2. A resize from 3 to 6 nodes at 5M documents failed 1.7% of the searches, and the next, to 12, timed out. Do both succeed when each node has its own machine?

Both ran on shared AMD EPYC virtual machines with 4 GiB per vCPU, a round trip of 2 ms, CPython 3.13, and writes. The first had both stall models, and the second only stalled requests. Every answer was checked against the promises, without a violation.
Recall was not computed. Release 0.2.0 was not run beside them. The two clusters took 62 core-hours.

## 30M documents

Commit e472152a, seed 211, without a migration. The sizing guide gives nine nodes of 6 vCPUs and four gateways of 5. Loading took 406 s, and indexing ended after 580 s.
The runs lasted 20 to 30 s, and are listed in their order.

| Queries/s | The nodes' files | Misses | p50 / p99, ms |
|---|---|---|---|
| 1,500 | As the load left them | 0; 0; 0 | 41 / 297; 42 / 134; 53 / 148 |
| 3,000, alternating with those | The same | **23%; 23%;** 0.13% | 724 / -; 614 / -; 122 / 766 |
| 3,000 | The same | 0 | 125 / 435 |
| 2,500, the first beside a profiler | The same | **16%;** 0 | 482 / -; 100 / 328 |
| 3,000 | Read once just before | 1.7%; 4.0% | 341 / -; 178 / - |
| 3,000 | Locked in memory with `mlockall` | 0; 0; 0 | 135 / 480; 148 / 438; 115 / 400 |
| 1,500 | The same | 0; 0 | 44 / 157; 46 / 194 |

**1,500 queries/s are served.** The nodes need about 10 ms of CPU per query and the gateways 3 ms, with the tunnels and the monitors. That is 20 vCPUs at this rate, which leaves one machine of 32 little room for bursts and the driver. That machine was not tried again.

**At 3,000, the misses follow the page cache.** These machines evict file pages although 8 GB are free: up to 29% of a node's database was absent, and seconds after a complete read the nodes again read up to 3 MB/s from their disks.
A scan then waits for a page fault, and the two threads that read the hits' documents wait for the disk. With the files locked, the disks were idle and no search was missed.
The locked runs came last and were not alternated with others, and one earlier run also missed nothing. So this is the likeliest cause, and not a proven one.

Even then p99 is four times the target. The nodes were 41 to 62% busy, and the hosts withheld up to 25% of a node's vCPUs and 49% of a gateway's. Every search needs all three replica sets, so it meets the slowest.

**A wrong guess** was that the event loops were saturated. `top -H` shows a whole process in its first thread's row. By `/proc`, the loops were 29 to 47% busy.

**Not built.** Locking the indexes in the product would turn a shortage of memory from a slowdown into a crash. More reading threads [starve the event loop](reading-threads.md) when the pages are cached.

## 5M documents

Commit 29b1b09c, seed 223, with the fixes for moves. Each node has 3 vCPUs. The load is 500 queries/s and 55 writes/s; the failed run had 300 queries/s.

| Resize | Duration, s | Of which under load | p99 in 10 s, ms |
|---|---:|---|---|
| 3 to 6 | 125 | The last 41 s | 145 to 190 |
| 6 to 12 | 181 | All | 62 to 269 |
| 12 to 3 | 464 | All | 63 to 362 |
| 3 to 6, reversed after 85 s | | The first 35 s | 111 to 303 |
| 3 to 6 | 283 | All but 39 s | 85 to 338 |

**None of the 610,921 searches of these four runs was missed, and all 67,926 writes were acknowledged.** Before a resize, p99 was 77 to 196 ms.

The earlier failure did not recur, so its cause stays unproven. The likeliest is a replica that was promoted with up to 65,536 unindexed rows, which is fixed.
Moves take two to six times as long as on one idle machine with 4M documents, because they yield to the searches on fewer cores.
