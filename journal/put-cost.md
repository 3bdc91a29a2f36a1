# A single put's time on the event loop

The target was a third of commit c6df0b5. **We reached 0.8.** This continues [write-cost.md](write-cost.md).

## Result

`python -m benchmarks.interference DIRECTORY puts --sites 1 --documents 40000 --seed 11 --cores-per-node 1 --duration 5 --search-rate 300`,
CPython 3.11, three alternated runs on a shared 32-core virtual machine with a load average of 54 to 79. Cells are ms of the loop's CPU time
per put and node at 40 puts/s, beyond a window without puts. The earlier estimate of 4 ms was one run on another day.

| Build | Idle site | Beside 300 searches/s |
|---|---|---|
| c6df0b5 | 2.35, 1.81, 1.70 | 2.26, 2.03, 1.73 |
| 2d181a6, with records | 2.40, 2.09, 2.03 | 2.08, 2.24, 1.87 |
| 7ac59756, also with voter configurations | 1.80, 1.49, 1.48 | 1.50, 2.00, 1.53 |

## Where the time went

`perf` gave 58% to the interpreter, 19% to the kernel, and 3 to 5% each to TLS, RocksDB, NumPy and the event loop. `py-spy` saw little but
waiting. A `sys.setprofile` hook with the thread's CPU clock counted 759 Python calls per put and node, at about 2 µs each without the hook.
So the profile is flat and the code is cold: on average, a node wakes 3.5 times per put.

## Each change by itself

Times are µs per put and node under that hook, which multiplies Python's time by about three. Each is one run.

| Change | Measured part | Before | After |
|---|---|---|---|
| Only a leader's entry answers a gateway's poll for log positions. A callback replaces its task and timer, and compares only changed positions. | The handler, with one gateway | 531 | 279 |
| A record's chunks are probed once, and small values are cached | `admit_command`, `prepare_put` | 429 | 214 |
| One native call checks, checksums and writes vectors | `_store_vectors` | 324 | 148 |
| All changes to applying, with native id arrays and no empty deletion | `apply_entry` | 1,612 | 1,148 |
| The log write has no task, keeps `log.synced` open and tracks its offset | Starting and ending the write | 384 | About 290 |
| A put replaces one shard's snapshot and reader, not all eight | Its share of the next search | About 400 | Not isolated |
| A turn skips probes, uploads and generation checks that are not due | `process_output` | 1,040 | Not isolated |

Every gateway of a site polls every node, so the first row counts once per gateway. An overwrite also copies only the used part of a bitmap.

## What stands in the way

A put takes 10 frames and 12 turns on the three nodes. The kernel, TLS and the libraries alone took about 1.1 ms per node, which is more
than the target of 0.65. So no change to the Python code can meet it: the put needs fewer wake-ups.

| Option | Estimate | Why it was not built |
|---|---|---|
| The leader sends an entry once it is durable, and a follower that completes the majority commits by itself | 6 frames and 8 turns; a quarter less | Two fsyncs in sequence. The leader's disk-lag check needs followers that run ahead. And a delayed message would let a follower commit an entry after its leader has lost the disk, which needs a new rule in recovery. |
| The second follower gets the entry with its commit notice | 8 frames; a seventh less | A paused first follower needs a timer |
| No wait for the followers' apply | 8 frames | A search right after a put misses it ([write-cost.md](write-cost.md)) |
| Commit all shards' puts every 50 ms | 1.2 puts per leader and interval at 70 puts/s | Almost no gain, and a sequential client falls to 20 puts/s |
| Replication in a native thread or its own process | The loop keeps only the apply, about 0.4 ms | A rewrite of the log's driver. It is the only option that meets the target. |

The busiest site's 70 puts/s now take about 11% of each loop.

## A second attempt

A sampler on the loop's CPU clock, which unlike the hook includes the kernel and does not slow Python, divided 1.71 ms per put and node:

| Part | ms |
|---|---|
| Wake-ups, sockets, TLS and frames | 0.64 |
| The log's state machine and driver | 0.41 |
| Applying the entry | 0.39 |
| The leader's request, with the embedding | 0.15 |
| Position reports, status and timers | 0.12 |

The first row alone is the target, so the conclusion stands. We did not move replication to a Python thread: that would meet the number, but the loop would wait as long for the GIL.

| Change | Gain by itself |
|---|---|
| A turn's messages are written at its end, instead of in a further turn of the loop | 1.65 and 1.44 ms to 1.51 and 1.40 on an idle site: within the noise |
| The pair filters read 64 keys per step instead of one per id | Not measured afterwards. After a restart, each put had paid 0.12 ms for two seeks, until one put per stored pair had passed. |

At 9bd1d550, alternated with c6df0b5 as in [loop-scan-limit.md](loop-scan-limit.md#result), a put took 1.46, 1.70 and 1.58 ms against 1.58, 2.15 and 1.72 on an idle site,
and 1.27, 2.06 and 1.15 against 1.33, 2.04 and 1.57 beside searches. **That is 0.8 to 0.9, and the target is missed.**
