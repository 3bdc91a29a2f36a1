# One background budget

## Problem

Background work was paced by the host's CPU use, job slots, burst waits, a schedule of 105, 115 and 150 s, a cleanup
delay and a share of the event loop. The constants fitted 164 processes on one 32-core host. The host never counted as
busy on three cores, and no limit looked at the searches.

## Options

| Option | Result |
|---|---|
| A fixed limit on the queueing delay | Not built: timer noise alone would hold a build at its floor |
| Duty cycle: full speed, then a pause | Not built: a search during the full-speed phase gets the whole delay |
| Bytes per second against a smoothed baseline, from 2 MiB/s, rising by 1.5 | In simulation, 34.6 MB/s where the delay began at 30 |
| The same, rising by 1.25 | Under 33 MB/s. But one pause before the build raised the baseline for the whole build: 75 MB/s where the delay began at 20. A real backfill took 23 s. |
| **The upper quartile of 32 intervals as the baseline, from 8 MiB/s** | Under 22 MB/s after that pause. The backfill took 13 s. |

The simulations are `tests/node/test_background_budget.py`. The backfills are single runs: 300,000 documents on three
nodes under about 70 searches/s, on a saturated 32-core machine, so they are indicative only. There the upper quartile of
the delay moved between 0.6 and 6.4 ms without any background work. My first simulation assumed independent samples,
and underestimated that noise.

Bytes are the unit because the node's own part of every task is moving them. The floor belongs to each task, not to the
budget: a step that is a given share of its task waits at most that share of an eighth of the task's timeout. So
training samples keep their round's deadline beside a backfill that has hours.

## Limits

- The worker's CPU time is governed only by its scheduling class. A segment of 294,400 rows took 19 s of CPU time on the
  saturated machine, in one thread. That is longer than its backfill.
- The receiver of a copy paces it. A node without searches can read from a busy peer at full speed.
- Nothing here was measured on separate machines.

`encoder_max_documents_per_s` now caps a node's backfill through the limiter of `reembed_rate_limit`. The sleeping
encoder wrapper is gone, and stored configuration files still open.

## The first controller

Work that passes through a node's own process shares one budget, in bytes per second: the backfill, segment copies, a learner's snapshot,
training samples, model downloads and bulk puts. A byte counts by its cost: five times in a put, and a third in a backfill or a segment copy. Twice a second, the node compares the upper quartile of its searches' queueing
delay with a baseline, which it measures while the budget is at its minimum of 8 MiB/s.

| Searches | Budget |
|---|---|
| None | Unlimited |
| Within 1.25 times the baseline plus 1 ms | Rises by a quarter |
| Above that | Halves |

## A share of the event loop

At 400M documents that controller was blind to the tail. It rose until a quarter of one node's searches queued, while a search waits for the slowest of 58 replica sets. It also needed a baseline, which the hosts' stolen time moved.

The budget is still in bytes, with the same weights and minimum. Twice a second it is now set to the rate that was used, times 20% over the loop's measured busy share, and at most doubled.
That share is the thread's CPU time plus its waits for a core, so it includes the searches, the transport and a follower's work. As if all of it were background work, the step never overshoots.

| Option | Verdict |
|---|---|
| A fixed rate | Fitted to one machine's speed |
| Time each background step, and allow 8% | Not built: most of a step's cost is in the transport, outside the step |
| **Fill the loop to 20%, searches included** | No baseline and no quantile. Beside searches that take more, only the minimum remains. |

Three nodes on one core each, of a busy machine:

| | c35c0dfc | The new budget |
|---|---|---|
| A shared backfill of 750,000 documents at 150 searches/s: duration, s | 9.1 to 9.8 | 14.2, 17.3 |
| Its loops' busy share, % | 17.4 to 18.9 | 12.4, 13.2 |
| Its turns over 1 ms, per second | 40 to 56 | 18, 22 |
| Refilling an empty node with them at 100 searches/s, s; one run | 58 | 52 |
| A bulk load at 50 searches/s, documents/s | 8,688, 8,354 | 7,820, 7,553 |
| Its searches' p99, ms | 76, 77 | 69, 72 |

The second column includes other changes of the same day. A bulk load on nodes with spare cores will lose more than these 10%, because the old budget could rise further there. That was not measured.
The backfill's loop time per row stayed the same, so [it left the loop](local-backfill.md).

**The bounds of the noise tests.** The first controller had to keep 25 to 50 MB/s of an unpaced 100 under noise in the queueing delay, which is no longer an input. In the tests the searches now take 5% of the loop,
and a byte 5 ns, so 30 MB/s is the intended rate. Five seeds each:

| Noise | Rate, MB/s | The test's bound |
|---|---|---|
| Uneven searches, and a stall of 0.2 s in one of 1,000 | 28.1 to 30.0 | 27 |
| A mean cost that changes every second | 29.7 to 31.0 | 25 |
| A stall in one of 100, which is a tenth of the time | 21.3 to 22.5 | 20 |

The first controller kept over 40 MB/s in the last case. The new one counts a wait for a core as busy time, so on such a machine it leaves the searches more.
