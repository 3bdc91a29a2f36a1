# A build stops all answers on a saturated machine (open)

**Found by** [the comparison with 0.2.0](../one-machine-comparison.md#6b2f8cc8-against-release-020), whose runs held different parts of a build.

## The regression is real

The `machine` profile with 2M documents at 1,000 queries/s, on an idle 32-core AMD EPYC virtual machine. A hashed model was uploaded at the start of a window of 55 s, so every run holds a build. The first two rows alternated.

| | Misses, % | Lapsed leases | Put p99, s | Answers/s in the last 20 s | Workers' cores at the peak |
|---|---|---|---|---|---|
| 0.2.0 | 67, 81, 75 | 0, 0, 0 | 5, 5, 5 | 107 to 420 | 10, 13, 12 |
| With niceness 19 for the worker of an overloaded node | 77, 93, 96 | 504, 245, 1,467 | 28, 28, 35 | 0 | 15, 11, 15 |
| Without it | 94, 92 | 679, 981 | 35, 34 | 0 | 15, 12 |

The answers stop as the workers begin to embed. **The workers' share of the CPU is not the cause,** because it is the same in 0.2.0. That workers with niceness 19 got 15 cores suggests that the nodes' loops were blocked.

## What is known of the cause

| Suspect | Finding |
|---|---|
| Autogroups | No: the launcher keeps all processes in one session. |
| A starved worker leaves the idle class | No: see the table. The lower weight was reverted. |
| The worker's start forks the node | No: it takes 2 to 8 ms. |
| A preempted worker keeps the vector file's lock, for which a put's write waits on the event loop | **Seen,** in the loops' kernel stacks beside busy loops: in three of five builds, for up to 0.15 s. That is too short to explain the collapse, but a fresh machine's page faults may lengthen it. |
| Loading the model | **Seen.** With five sites on four cores, lapses cluster in the 5 s in which all processes hash and load it, with and without the local backfill. The loops then lag by up to 2 s, mostly asleep, probably for the GIL. |

**The small runs did not reproduce the collapse of the local backfill.** Thirteen runs of five or six sites on four cores of a busy machine had 0 to 24 lapses. The only one whose answers stopped, for 10 s, used the shared backfill.
0.2.0 was not run at that size. A run of 40 sites with a third of them in each variant exceeded its time limit, and gave no result.

## Changes

- A node whose loop waits for a core over 40% of the time uses the shared backfill, as 0.2.0 did. The saturated loops waited 70 to 85%. [One earlier run](../one-machine-comparison.md#6b2f8cc8-against-release-020) with that backfill had 4 lapses.
- A put writes no vector into a file that a job is writing. The shared backfill obtains those rows afterwards. The lock was then not seen in three builds.
- The shared backfill read and hashed the whole model up to five times at once, only for its configuration. It now asks the loaded encoder.

With all three, a further small run at 800 queries/s used the shared backfill on all 12 eligible nodes. It had 11 lapses, and answered at least 167 searches per second throughout.

**None of these has been measured with 40 sites,** so the known issue stays.

**Cost.** A local backfill starts 1 s later. A large node that is that short of cores copies vectors through its event loop again; the waits of the 400M run's loops were not compared with the threshold.

**Tests.** `test_node_copies_from_its_peers_on_saturated_cores` in `tests/node/test_local_backfill_rules.py`, `test_put_does_not_write_to_the_file_of_a_running_job` in `tests/process/test_local_backfill.py`, and `tests/node/test_late_site.py`.
