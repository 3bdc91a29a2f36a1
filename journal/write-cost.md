# The cost of writes, idle nodes and builds

This continues [exchange-cost.md](exchange-cost.md), which has the figures of the first changes to the write path. On the
`machine` profile, 120 nodes share 32 cores with the searches, and a wake-up with cold caches costs more than the work that
it does. **Only the encoder's row below has a recorded gain of its own.** The commit notices and the polling were compared on
two small clusters side by side, but those numbers were not kept.

## Commit notices

A put woke each follower twice: for the entry, and for the notice of its commit.

| Option | Verdict |
|---|---|
| A notice for every entry | Two wake-ups per put and follower |
| No notices; commits travel with the next entry or heartbeat | Deletes and confirmed reads would wait up to 0.31 s. Not built. |
| **No notice for a put of one document, unless a barrier or a probe waits** | Chosen |

A follower may now apply such a put one heartbeat, 0.31 s, after the leader. Searches promise no more than the lease's
2.75 s, and a read by id confirms the log, which makes the leader send the notice. The leader also sends it with every
heartbeat's probe answer, because that answer names the entry and the follower's lease waits for it. The seeded simulation
defers 70% of its proposals.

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
