# Keeping the backfill off the event loop

This continues [migration-time.md](migration-time.md) and [cutover-interference.md](cutover-interference.md).

## Problem

At 400M documents and 300 queries/s, p99 was 84 to 103 ms outside the embedding phase, and 128 to 149 ms within it ([the-400m-proof.md](the-400m-proof.md)). A rate limit mostly spread the slow searches
over a longer time. Each text passed through its owner's event loop, and each vector through three. The replicas copied 4 GB/s in all, in messages of 512 KB, through tunnels that used their vCPUs.

**The roofline.** A node's loop must learn which rows have a vector, and their checksums: 4 bytes per row. It moved about 580: a third of the texts and of the worker's vectors, and four thirds of a vector over TLS.

## Options

| Option | Verdict |
|---|---|
| Only [bound the loop's share](background-budget.md#a-share-of-the-event-loop) | Measured below. The same work, for longer. |
| Smaller blocks | Shorter turns, but [three times the loop time](migration-time.md#the-backfill) |
| A node's thread reads the texts and writes the vectors | Not built: rocksdict converts keys and values under the GIL, and a thread that loses its vCPU there stops the loop |
| Workers copy vectors from each other | Not built: they would need connections and credentials, and the traffic would remain |
| The worker reads the database, and returns the vectors | Not built: an estimated 0.6 µs per row on the loop, with its page faults and file system waits |
| **Each replica's worker reads the database, embeds every row and writes the vectors** | Three times the embedding, at idle priority. The loop stores the checksums. |

No promise needs a row to be embedded once. Copying remains for a site without searches, where it is faster; for slow encoders; under a rate limit; and for the active version.

[migration-time.md](migration-time.md#the-backfill) had rejected both halves of this design. Its objections, and what answers them:

| Objection | Answer |
|---|---|
| A read-only database lacks the unflushed rows | The node flushes first. The shared backfill then obtains any row that is still missing. |
| It keeps erased files open | Each job opens it anew and ends after 2 s. An erasure waits for the running jobs. |
| An erasure could pass a write in flight | That wait precedes the zeroing of the vectors, which covers rows without a checksum too |

A vector counts only with its checksum, and only the node writes those. So a late or stray write of a worker can cause a repair, but no wrong score.
Opening a database fails if its owner removes a file meanwhile, so the worker repeats that and never marks the database as corrupt for it.

## Results

One site with 750,000 documents on three nodes, each with its worker on one core of a busy Emerald Rapids virtual machine; 150 searches and 5 puts per second. A preloaded library timed each turn of the loops and each `fdatasync`.
The variants alternated. The second and third include other changes since c35c0dfc, which lowered the loop's load without a migration from 4.4–5.9% to 4.4–5.6%.

| While the site embeds | c35c0dfc, four runs | The new budget alone, two | With the local backfill, four |
|---|---|---|---|
| Duration, s | 9.1 to 9.8 | 14.2, 17.3 | 16.1 to 17.9 |
| Loop busy, % | 17.4 to 18.9 | 12.4, 13.2 | **5.5 to 6.8** |
| The same while the segment is built | 5.8 to 7.3 | 6.5, 6.3 | 5.8 to 7.4 |
| The node's other threads, % of a core | 14.7 to 17.9 | 11.1, 10.3 | 4.3 to 5.3 |
| Turns over 1 ms, per second | 40 to 56 | 18, 22 | 5.9 to 8.8 |
| Turns over 5 ms, per second | 0.2 to 2.0 | 0.4, 0.5 | 0 to 0.1 |
| The loop waits for the GIL, % of the time | 0.4 to 0.7 | 0.2 | under 0.05 |
| `fdatasync` calls over 2 ms, % | 5.7 to 11.8 | 3.1, 3.5 | 0.9 to 2.1 |
| Loop time beyond that without a migration, µs per row and replica | 1.5 to 1.7 | 1.5, 1.9 | 0.15 to 0.5 |

Without a migration, 3.2 to 6.4 turns per second exceed 1 ms, and 0.2 to 3.1% of the `fdatasync` calls 2 ms. So the embedding phase is now like any other. Status polls and the worker's use of the core's caches make up the last row:
by itself, a job of 16,384 rows costs the loop 170 µs besides its two messages, or 0.01 µs per row.

**These runs say nothing about p99.** The second site, the gateways, the coordinator and the driver shared one core, which their model downloads saturated for a second at the start of that phase.

The worker starts the writeback of every 512 KB. The sync of the index every 2 s had queued a calculated 40 to 100 MB before the audit log's flushes. That change was not measured apart from the rest.

## What it costs

- A node needs about 20 µs of CPU time per document instead of 7, and reads all of its documents from disk instead of a third.
- A job opens a database of 3.75M rows in 8 ms, and reads a row in 0.9 µs. An iterator reads ahead, which matters for cold files.
- The worker uses half of the cores, and at most three. Idle priority does not cover shared caches or a virtual machine's host, and that effect was not measured.
- Replicas no longer finish together. The first one builds the segment, and a later one ranks as a slow builder, so that it waits for the copy. It helps with the assignment only once it has all vectors.
- A node that is not half done when a peer finishes copies the rest, as does one whose worker stalls or dies.
- The weights reach a site's nodes up to 2 s apart, so in a build of a few seconds the last node copies anyway. A node without searches, such as one just restarted, asks its peers for their blocks, within their budgets.

## Checks

`python -m tests.faults run DIR --local-backfill --unprivileged` found no violation with two seeds, in 24 cutovers and 30 erasures. A site with two nodes, and then one, of 0.2.0 migrated under searches with correct scores.

## Suspects that were not guilty

- **Idle-class workers delay wake-ups.** A pipe woke a thread within 122 µs at p99 on four idle cores, and within 47 to 118 µs beside idle-class threads of its own session. Beside two or three of another session,
  with autogroups, p99 was 205 µs and p99.9 about 3 ms. A time slice of 100 µs for the idle threads made p99 3 ms, and was dropped.
- **An idle-class build leaves cores unused.** Beside bursts that took a third of three cores, its assignment used the other two. A build of 1.1M rows took 15 s on four free cores, of which 5 s were serial, and one of 6M rows 62 s, with 19.
- **The cutover stalls.** In three traced rollbacks at two sites on four shared cores, searches took up to 45 ms instead of 2 to 9, for 40 ms, and one to four were repeated. No single step stood out, so nothing was changed.

## What remains

- A segment has 77 bytes per row, and its builder sends it to both peers through the loops, in messages of 256 KB. Each end takes 2.3 to 2.6 ns per byte, so 0.6 ms per message, or 6% of its loop at the minimum rate. The budget now applies at the source too, so two copies of 10M rows can take 61 s.
- A helper's task and its reply have up to 2.4 MB each, in one message. Without helpers, a build would take, by calculation, up to three times as long.
