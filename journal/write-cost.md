# The cost of writes, idle nodes and builds

This continues [exchange-cost.md](exchange-cost.md), which has the figures of the first changes to the write path. On the
`machine` profile, 120 nodes share 32 cores with the searches, and a wake-up with cold caches costs more than the work that
it does. The changes to the polling were compared on two small clusters side by side, but those numbers were not kept.

## Commit notices

A put woke each follower twice: for the entry, and for the notice of its commit.

| Option | Messages per follower | Searches right after a put that missed it | Verdict |
|---|---|---|---|
| No notices; commits travel with the next entry or heartbeat | 2 | | Deletes and confirmed reads would wait up to 0.31 s. Not built. |
| No notice for a put of one document, unless a barrier or a probe waits (commit fbdb795) | 2 | **About half** | Chosen at first, and wrong |
| A notice for every entry | 3 | Not counted | The original design. The notice races with the search. |
| Every put is a barrier | 4 | | A guarantee, but each put would take 2.75 s while a replica catches up. Not built. |
| **A notice for every entry, and the acknowledgement waits for the followers that keep up** | 4 | 0 of 600 | Chosen |

We deferred the notice because searches promise no more than the lease's 2.75 s. But a program that puts a document and searches for it, as the
SDK's first example does, then missed it whenever a follower answered. The tests hid this: a node drops its leases at a sender's first request, so the
first search of a new cluster usually confirms the log. One such test finally failed in CI. We counted with 50 new clusters of two sites, ten at a time, each with
12 rounds of a put at both sites and one search. The first and the final version both missed none.

A leader now times one entry at a time for each follower, and awaits the follower only while the previous one was applied within 0.31 s. The first version
awaited it again as soon as it had applied the late entry. A review showed that a constant lag of 0.4 s would then block acknowledgements for three quarters of the time.
The second version never forgot a late entry while idle, so the first put after any stall was not awaited. Now one timeout without lag ends that too.
The seeded simulation still counts an entry as acknowledged when the leader applies it, which is earlier and so stricter for the guarantees.

The cost, on the `machine` profile at 4,000 queries/s with both stall models, seed 1, in alternated runs of 25 s. The new side is that first version, and tests ran
beside its third run.

| | Deferred notice | Awaited followers |
|---|---|---|
| Acknowledgement to searchable, p99 ms, including the search itself | 500, 490, 487 | 78, 78, 74 |
| Put, p50 ms | 5.6, 5.5, 5.8 | 7.3, 6.9, 7.9 |
| Put, p99 ms | 59, 41, 37 | 149, 152, 166 |
| Search, p99 ms | 88, 76, 79 | 81, 77, 84 |
| Nodes' CPU ms per query | 2.68, 2.75, 3.00 | 2.81, 2.84, 3.04 |

So it costs about 3% of the nodes' CPU time, and a put now waits out a follower's pause of 200 ms, as a delete does. A bulk load of the `site` profile ran at 115,200
documents/s, within the earlier 107,500 to 126,500.

The log alone was measured again afterwards, once per topology ([below](#the-shard-log-alone-in-release-010)). A single write now costs as much as a barrier. The run with one site
had three new terms under back-to-back pauses, and the earlier one none; we did not find out why. The earlier figures, from another day:

| | 1 site | 4 sites (13 processes) on 2 cores |
|---|---|---|
| Command: `python -m benchmarks.shard_log --seconds 15` | | under `taskset`, with `--sites 4` |
| Start until every shard has a leader and leases | 0.26 s | 0.74 s |
| Idle CPU per node | 0.37% of a core | 0.37% |
| Single write, p50 / p99 | 3.8 / 16 ms | 5.2 / 47 ms |
| Single barrier, p50 / p99 | 6.0 / 13 ms | 9.0 / 47 ms |
| 500-byte entries per second | 21,100 | 7,400 |
| 1 MiB entries per second | 240 | 131 |
| Elections and lease lapses in those phases, and under back-to-back 200 ms pauses | 0 | 0 |
| Barriers resume after a node is killed | 2.58 s, no lease lapse | 2.57 s, no lease lapse |

## Polling

| Task | Before | Now |
|---|---|---|
| Index slots, encoders, the record file, offered records, the gateway's models | 0.25 to 2 s | Their event, or 5 s. Failures are retried at the old interval. |
| Index maintenance | 1 s | 64 new or dead rows, or 5 s |
| Backfill supervision | 0.25 s | 1 s, or a put without the active version's vector; 0.25 s while a replica catches up |
| Gateway heartbeats, announcements of the record and of a default policy | 0.5 s | 1 s |
| Vector scan | 8,192 rows/s | A cycle of 10 minutes, at 1,024 to 8,192 rows/s |

Intervals of a second or more are aligned, so a process's tasks share one wake-up per second.

The vector scan is the real trade-off. A node with 100,000 rows verified all of them every 12 s and now takes about 100 s, so
a damaged vector can be scored for that much longer. Nodes with over 4.9M rows are unchanged.

## Deadlines of a paced build

On a slow, saturated machine the largest site missed the required re-embedding rate. Its backfill started late and was
still spread over the whole 85 s, and its first segment then queued for a job slot behind other sites.

[Pacing](background-work.md) stays, with deadlines that count from the opening of the index. A late backfill speeds up, at
most threefold, to end by 95 s. A first segment waits for a slot only while a build at 100 us per row would end by 135 s.
So a build that is late takes its time from the searches. The constants were chosen for the `machine` profile; a site that
cannot meet them runs at the threefold pace and builds without a slot.

The coordinator also limits itself to 30 status polls a second while sites are building, since each wakes a whole site.

## Encoding

A worker spent about 85 us per document over a migration.

| Change | Effect | Kept |
|---|---|---|
| Prefetch table rows 16 ahead instead of 8, and write model files in 2 MiB parts, which are then mapped with huge pages | Together, 25 to 22 us per encoded document. A download needs an eighth of the thread hand-offs. | Yes |
| Prefetch 32 ahead | Not recorded | No |
| A tokenizer without the branch on new features | Not recorded | No |
| Preallocated log files, for a cheaper `fdatasync` | A microbenchmark only; not recorded | No |

## The shard log alone, in release 0.1.0

On an AMD EPYC virtual machine that was shared with other work:

| Command | Result |
|---|---|
| `python -m benchmarks.shard_log --seconds 15`: the log alone, in release 0.1.0, with 8 shards on 3 nodes | A write takes 6.4 ms (p99 8.2 ms). 17,100 entries of 500 bytes per second, or 211 of 1 MiB. An idle node uses 0.4% of a core. |
