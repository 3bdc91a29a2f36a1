# What a search waits for at the audit logs

This continues [audit-of-hits.md](audit-of-hits.md) and [node-search-path.md](node-search-path.md#audit-records).

## Problem

A node's record lists the hits, so it follows the scan, and the reply waits for it. A block started only 5 ms after the previous one. A search waits for the last of 39 other sites,
so it paid nearly that whole interval, and then a sync. The gateway's record names the own documents that the user read, so it follows the last reply, and could wait for another interval.

On the separate machines, `fdatasync` takes 0.2 ms. **So the cost was the interval, not the disk.**

## Options

The manual promises that a crash loses no record of a search that waited, and the records hold the ids that were disclosed.

| Option | Verdict |
|---|---|
| **Only the replies that can be last start a block at once** | Chosen. Nearer sites have slack, and still share blocks. |
| Every reply starts a block at once | [Measured earlier](node-search-path.md#each-change-by-itself): about 100 µs more per exchange, for no further gain where distances differ |
| Record the request during the scan, and the hits without a wait | A crash would lose the ids of hits that a member has. `skip_node_audit_wait` is the most that it could gain. |
| Send the hits, and then a confirmation that the gateway waits for | Not built: the confirmation takes the same path after the same sync, and the member's process has the hits before their record is durable. |
| The gateway records the request during the round trip, and the outcome without a wait | A crash would lose the status and the own hits' ids, which c6df0b5 keeps. `skip_audit_wait` is the most that it could gain. |
| Start a sync while the previous one runs | Not built. It could halve the wait on a slow disk, but the reader tells an interrupted write from damage by the rule that a block follows only a durable one. |

A gateway marks a request `is_urgent` if its site is within 10 ms of the farthest, or if it is a second attempt. A backup that runs is urgent too. Nothing is urgent where all sites are within 10 ms,
while the gateway sheds load, or at a site that needs longer than its round trip: there, CPU time matters more. A gateway's own blocks always start at once, since batches already bound their number.

## Measurements

Commit dc2e1443 on a busy 32-core Xeon, three alternated runs. `set_sync_time` replaces `fdatasync` by a sleep, because the shared disk stalled for 100 ms at times. `ignore_urgency` is about the earlier rule.

**Nodes.** `benchmarks.node_load --seed 11 --documents 50000 --cores-per-node 1 --rates 2000 --duration 3`. The figure is the p50 of the last of 39 replies, in ms, **resampled** from one site's latencies
and round trips of 5, 18 and 30 ms. So it lacks pauses, slow machines and the gateway's hedges.

| Sync, ms | Every record waits for the interval | **Urgent blocks** | No wait |
|---|---|---|---|
| 0.2 | 40.1, 42.4, 39.1 | **36.3, 35.0, 34.9** | 34.2, 34.2, 33.6 |
| 2 | 40.0, 39.4, 40.4 | **39.2, 38.2, 39.6** | 34.0, 33.5, 33.9 |
| 10 | 51.7, 51.9, 51.8 | **51.6, 53.9, 52.0** | 33.5, 34.1, 35.0 |
| CPU per exchange at 0.2, µs | 530, 529, 504 | 566, 541, 534 | 565, 546, 540 |

**Gateway.** `benchmarks.gateway_load --rates 250 --duration 4 --no-pinning`, p50 in ms. The p99 differed more between equal runs than between the first two columns.

| Sync, ms | Every record waits for the interval | **Urgent blocks** | No wait |
|---|---|---|---|
| 0.2 | 49.2, 47.6, 48.1 | **49.0, 47.5, 47.6** | 47.0, 46.2, 45.1 |
| 2 | 51.1, 51.4, 49.5 | **50.0, 51.8, 49.0** | 45.5, 47.2, 45.2 |
| 10 | 59.0, 59.3, 59.7 | **58.9, 59.7, 60.4** | 46.2, 45.0, 46.3 |

On a fast disk, the nodes' wait fell from 6 ms to 1, for 4% more CPU per exchange, not counting the sync's own. The gateway's searches gain nothing, since batches are 12 ms apart.
A put beside 300 searches/s does, as it waits twice: its p50 was 14.0 and 13.1 ms at c413f57c, and 9.1 and 8.5 ms afterwards.

**A slow disk gains nothing.** It is always writing, so the last reply waits for nearly two syncs, and the gateway for one and a third. Syncs of 2 ms everywhere cost a search about 10 ms, and syncs of 10 ms cost 32.
Only a weaker promise or overlapping syncs would change that.

`tests.faults run --seed 341 --duration 150 --sites 3 --audit --slow-disks --gateway-processes 2` found no violation, and lost no record in nine crashes that followed a response.
