# Making migrations yield to searches

## Problem

At 1,000 queries/s on the `machine` profile, p99 was 115 ms without a migration. With one, it was about one second
for most of the 87 s, and 1.6% of the queries were shed.

## CPU priority

Workers were niced by 10 from the start. That did nothing between nodes: each process had its own session, and
with scheduler autogroups niceness counts only within a session. The launcher now keeps all processes in one. A
niced task also finishes its time slice before a woken node runs, so workers now use `SCHED_IDLE`. That class gets
0.3% of a contended core, which would stop a migration on a small saturated machine, so a worker that has jobs and
gets under 1.2% returns to the normal class for 20 s. Leaving the class needs a privilege; without it the worker is
only niced. We did not measure these two changes separately. The figures above were taken with both.

## Pacing

Priority was not enough. Up to 120 workers competed for memory bandwidth, and sampling, model transfers, reading
rows and copying vectors all run in the nodes' event loops.

| Option | Result |
|---|---|
| A fixed `reembed_rate_limit` | All sites run at once, so a rate that is fast enough for the largest saturates the machine. Not run. |
| Stopping workers with signals | A killed node would leave its worker stopped. Not built. |
| Starting jobs only when few tasks are runnable | Never true on a small busy machine. Not built. |
| **Pace only while normal-priority work uses over 30% of the machine** | Below |

While the machine is busy, training and index jobs of all its nodes share one slot per six cores, a backfill is
spread over 70 s (at 300 rows/s per node or more), samples are read at 2,500 rows/s, and a download takes 4 s. The download time was later
made 0.1 s per site, and three busy cores a further condition, so that small clusters are not slowed. Sites of millions of documents are slower than that anyway.

| 40 sites, 4M documents | Rate | Commit | Activation | Over 100 ms or refused |
|---|---|---|---|---|
| Unpaced | 1,000 | 29 s | 81 s | most queries during the backfill |
| Paced (90 s, one slot per eight cores) | 800 | 70 s | 225 s | 1.2% |

The second run re-embedded the largest site at 1,850 documents/s, too near the required 1,667, which led to the
present constants. The four limits were introduced together.

## Memory

After four rounds, 120 nodes held 30 GB of anonymous memory: glibc raises its mmap threshold after a large free, and
then keeps such buffers. With fixed thresholds in the process environment they held 11 GB after one migration.

## A build that waits for a slot

The tests failed once beside a bulk load whose builds held all job slots: a retired index stayed mapped for more than 15 s. Its own first build was still waiting for a slot, and
held a reference to it. With the slots held on purpose, the mapping lasted exactly as long as they did. The build now holds a weak reference, and the mapping ends at the retirement.
