# Searches while a node catches up

## Problem

Where every node hosts every shard, all gateways send to the site's first node. After a restart or a replacement it got all
of the site's searches back as soon as it listened. Without leases or vectors it forwarded each one to the peers that were
also supplying its data. With vectors but no segment, it scanned every row exactly.

`tests/process/test_catching_up.py` holds a replaced node in that state. Before the change the node made 412 shard
failovers during about 200 searches of two shards, which is one for every shard of every search.

## Options

| Option | Kept |
|---|---|
| A node reports in its replies and pings that it is catching up, and callers prefer its peers | Yes |
| Also limit each snapshot download to 5 MB/s | No |

A node is catching up while a replica lags or lacks vectors, or while over 20,000 rows and over half of all rows are in no
segment. A caller assumes it of a node that it has seen disconnected, and pings that node four times a second until it says
otherwise. Its requests alternate between the other nodes meanwhile. The report is only advice: the node is still asked when
the others have been silent for 300 ms, and leases and complete vectors decide whether it may answer.

## Measurements

`benchmarks.catch_up`, since [replaced](restarts-under-load.md): one site of three nodes and 400,000 documents, 500 searches/s with
`timeout_ms=250`. Everything ran on three cores of a 32-core machine with a load average of 30 to 51. Each line is one
run in which an empty node replaces the first; its duration includes 3 s of downtime and 3 s after the recovery.

| Variant | Duration, s | Searches | Failed | Over 100 ms | p99, ms |
|---|---|---|---|---|---|
| Before | 14.9 | 7,465 | 88 | 1,519 | 384 |
| | 15.6 | 7,789 | 410 | 5,425 | 2,696 |
| | 13.8 | 6,882 | 268 | 1,940 | 1,255 |
| **Avoided** | 12.7 | 6,349 | 0 | 264 | 165 |
| | 11.8 | 5,903 | 0 | 296 | 193 |
| | 12.8 | 6,379 | 0 | 243 | 148 |
| | 12.3 | 6,170 | 0 | 35 | 66 |
| Avoided, with slower snapshots | 16.4 | 8,217 | 0 | 140 | 130 |
| | 15.4 | 7,710 | 0 | 139 | 126 |

Without any fault, the same runs had a p99 of 45 to 177 ms, so differences within that range mean nothing. Slower snapshots
therefore showed no gain, and kept the site at two replicas for 3 to 4 s longer.

A restart with an intact disk did not improve. No search failed in any variant, and the p99 was 107 to 145 ms before and
127 to 201 ms after. These runs cannot tell whether that is a cost or noise. No large site was measured.

## A defect that followed

The [direct route to shard groups](gateway-cost.md#shard-groups) was written at the same time, and is itself a target of the
site's route. It was marked as catching up whenever a whole group was disconnected. Its pings went to the single nodes, so
no reply cleared the mark, and the gateway used entry nodes from then on. Answers stayed correct. The groups also ignored
the report in a node's replies. A review found both; `tests/search/test_shard_groups.py` reproduces them.
