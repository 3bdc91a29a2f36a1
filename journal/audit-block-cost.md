# What an audit block costs

This continues [audit-waits.md](audit-waits.md) and [audit-copies.md](audit-copies.md). All runs used four cores of a 32-core machine with a load of 15 to 30, and CPython 3.11.

## Problem

A search waits for two durable records in series, and a busy node writes several hundred blocks per second. Each block woke a Python thread at its owner, and another at the holder of its copy.

**That thread starves beside a busy loop.** It needs the GIL after each system call. CPython forces a switch only after a whole switch interval of 0.5 ms without one, and a loop that releases the GIL
for an instant in each turn restarts that interval. So short turns are worse than long ones. `benchmarks.audit_blocks` shows it with a loop that only computes:

| Loop | Python thread: wait, p50 / p99 in ms | Native thread |
|---|---|---|
| Idle | 0.69 / 4.8, 0.45 / 6.4, 0.61 / 2.6 | 0.62 / 4.6, 0.56 / 8.6, 0.47 / 9.5 |
| Turns of 0.3 ms | 4.1 / 7,043, 5.6 / 181, 2.6 / 38 | 0.67 / 6.9, 0.65 / 7.2, 0.66 / 8.7 |
| Turns of 1.5 ms | 3.1 / 12, 3.1 / 16, 3.1 / 17 | 1.6 / 8.0, 1.6 / 6.9, 1.6 / 12 |
| Idle: the thread's CPU per block, µs | 246, 198, 266 | 143, 184, 166 |
| Idle: the loop's, with the benchmark's own | 164, 118, 140 | 187, 197, 182 |

A real loop also releases the GIL while it sends and scans, so the second row overstates the effect.

**The limit** is the sync: 0.35 ms, 110 µs of CPU and 3.5 sleeps for a block of 1.6 kB. The wait of an idle loop is within twice that. A busy loop adds the rest of one turn.

## Changes

1. **The holder buffers** streamed blocks, and writes ten times a second. The stream uses the connection for searches, so a block can share its write with the cancellations of the backups that it releases.
   The listing had to move with it: on another connection it could overtake blocks, and the release that follows would keep them as lost.
2. **The loop frames and hashes a block, and a native thread writes and syncs it.** A file's first block, blocks above 256 KiB and retries stay in the Python thread.
   The native thread calls a replaced `os.fdatasync`, so the injected disk faults reach it.
3. **A gateway waits through callbacks,** and a child sends its records and the flush in one message.
4. **Holders are chosen on a hash ring.** With a hash of each pair of names, one node held both peers' copies in 20 of 40 sites of three nodes.

**Nodes.** `benchmarks.node_load --seed 11 --documents 20000 --cores-per-node 1 --duration 4`, alternated. Figures are per exchange. CPU time excludes the scan, and the loop's time includes it.

| | c35c0dfc | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| 2,000/s: CPU, µs | 493, 527, 528, 582, 490 | 434, 464, 573, 496, 505 | 452, 480, 584, 428, 432 |
| Loop, µs | 552, 580, 571, 596, 526 | 529, 565, 629, 598, 594 | 558, 630, 672, 515, 580 |
| Context switches | 6.8 to 6.9 | 5.0 to 5.4 | 4.6 to 4.8 |
| 4,500/s: CPU, µs | 374, 374, 358 | 415, 341, 398 | 377, 315, 306 |
| Context switches | 6.1, 5.9, 5.8 | 5.8, 5.0, 5.3 | 2.6, 3.3, 3.0 |
| p99, ms | 38, 37, 34 | 164, 31, 217 | 31, 10, 18 |

Change 1 alone was worse in two runs near saturation, and refused 2% and 6%. Whether the machine's other load caused that is not known. **The loop's own CPU time did not fall:** it now frames the blocks
and keeps the interval's timer, about 45 µs per block when it was idle. In return, no usual block takes the GIL from it.

**Gateway.** `benchmarks.gateway_load --rates 500 --gateway-processes 2 --duration 5 --no-pinning`, with a timer around `RecordWaits.wait_for_records`. The p99 varied more between equal runs than between columns.

| p50, ms | Python thread | Change 2 | Changes 2 and 3 | `skip_audit_wait` |
|---|---|---|---|---|
| Wait in the parent | 2.4, 2.9, 3.1 | 3.2, 2.0, 2.8 | 2.7, 2.4, 1.9 | 0 |
| Wait in a child | 6.4, 5.9, 6.8 | 6.8, 5.3, 5.6 | 4.8, 4.4, 3.5 | 0 |
| Search | 49.1, 48.7, 50.0 | 51.0, 48.0, 48.2 | 48.2, 48.3, 45.7 | 42.4, 42.0, 43.9 |

`tests.faults run --seed 4417 --duration 100 --sites 3 --audit --slow-disks --gateway-processes 2` found no violation, and lost no record in six crashes that followed a response.

## Options that were rejected

The first rows are variants of the final code at 2,000 exchanges/s. It took 457, 442 and 486 µs per exchange, and 4.3 to 4.7 context switches.

| Option | Result | Verdict |
|---|---|---|
| `skip_audit_copies` | 410, 450, 440 µs | So the copies still cost about 30 µs, or 6%, on loopback |
| `delay_audit_copies=0.02` | 437, 492, 441 µs | No measurable gain here, though a tunnel makes messages dearer. A lost machine would lose 20 ms of records, where the manual allows a block in transit. |
| `set_group_commit_interval=0`, and so no `is_urgent` | 511, 608, 565 µs, and 6.7 to 7.4 switches. The last of 39 replies is no earlier. | The interval stays: the sync, not Python, is most of a block's cost. |
| Overwrite a file of zeros | A sync takes 0.29 to 0.32 ms instead of 0.33 to 0.36, with the same p99. `fallocate` saves 0.01 ms. | Too little for a change of the format. This ext4 has no journal; one with a journal was not measured. |
| Frame and hash in the native thread, which children could then feed directly | Not built | It needs SHA-256 and the format a second time, in C. It could save a child about 2 ms, and at most 6 of the 86 gateway processes at 400M documents were children. |

### Overlapping the two syncs

`skip_audit_wait` bounds the gain: about 2 ms in a parent, most of it a wait for the busy loop. The gateway's record holds the status and the own site's ids in the final list, which depend on the last reply.

- **An early record of all own candidates** names ten documents where the user read, on average, a fraction of one. After a crash, nothing says which, or whether the search succeeded. A second record
  would complete it, but readers would have to merge the two across pages and files, and 0.2.0 would show both.
- **An early record once nearer sites have displaced all own hits** is exact if the search succeeds. But a search that fails would be recorded with status 200, every query needs a further merge,
  and searches with an own hit wait as before. So the p99 gains nothing.

Both make the log less truthful, so neither was built.

## Disk space

A query takes 355 bytes in a node's log, with 19 hits on average and ids of 12 characters. A block adds 116 bytes. With the benchmark's ids of 14 characters at 400M documents, a site writes 1.3 MB/s at 3,000 queries/s.
One of three nodes writes 3.1 GB an hour, half of it copies.

## What is left

- A node starts a new file every 64 MiB, about every 150 s at that rate. That block still waits for the Python thread.
- A holder that crashes loses up to 0.1 s of its copy, as it loses 0.5 s in a power loss. The owner repairs both.
