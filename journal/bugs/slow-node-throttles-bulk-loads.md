# One slow node throttled bulk loads

**Found by** an independent test of search. With a 300 ms fsync at one node of three, four concurrent loads of 12 MB took 29 and 68 s.
Before [the backlog limit](prose-load-fails-searches.md), they took 12 and 17 s.

**Cause.** A trace showed puts waiting at the slow node for several seconds, with up to 6 MiB of unindexed rows in shards that it only follows.
Its peers had almost none. Leaders also changed during the load, so the limit may not be the only cause.

**Attempts.** The machine was busy, with a load average of 35 to 85, so runs vary widely.

| Variant | Seconds |
|---|---|
| Unchanged | 18, 19, 32 |
| No limit, which fails searches | 13, 10, 22, 15, 14, 14, 30 |
| No fsync of term segments | 13, 11 |
| The same, only below 4 MiB | 20, 20, 59 |
| The same, only below 16 MiB | 23, 47, 43, 14, 21, 47 |
| That, with the node dead instead of slow | 14, 18, 10 |
| That, slow, with reservations that end 0.1 s into the commit | 43, 17, 44 |
| Only the backlog of led shards counts | 23, 26, 21, 14, 41 |
| Unchanged, with concurrent searches | 43, 28 |
| No limit at a node whose directory syncs take 0.1 s, at the same time | 48, 27, 45, 28; afterwards 15, 15 |

None was kept: each weakens durability or the protection of searches, without a reliable gain. Pacing by the backlog of a shard's peers was not tried.

**A second trace** showed builds of 2 to 4 s for a few hundred rows. Each waits for several fsyncs, one per 4 MiB of its file, so the disk
limits the node's indexing rate. Whenever the node led no shard, the load ran at full speed. That happened by chance, which explains the scatter above.

**Fix.** A node is not writable while its backlog is at least half the limit and its threads spend over 0.9 s per second in file writes. After three
such checks, the existing rule hands its shards to a writable follower. If all disks are as slow, there is none.

| Variant, one run each at a load average of 12 to 34 | Node's fsync | Documents | Seconds |
|---|---|---|---|
| The node is dead | | 16,000; 32,000 | 23 and 21; 44 |
| Unchanged; the node lost its shards after 8 s | 300 ms | 16,000 | 29 |
| No flush of term segments at all, which would leave up to 256 MiB of dirty pages ahead of the log's fsync | 300 ms | 16,000 | 22 |
| No final fsync below 32 MiB; the node kept its shards | 300 ms | 32,000 | 233 |
| Resigning while one write has run for 0.1 s | 300 ms; 100 ms | 16,000 | 32; 64 |
| **The fix** | 300 ms; 100 ms; no delay | 16,000 | 24; 24; 22 |
| All nodes slow, with and without the fix | 30 ms | 16,000 | 41 and 38 |

No concurrent search failed in the runs with the fix.

**Cost.** The first 3 s of a load are slow, and the other nodes embed all writes. The slow node's backlog grows, so its searches are hedged to them.

**Test.** `test_leader_whose_disk_delays_term_builds_resigns_until_it_recovers` in `tests/process/test_stalled_node.py`. It replaces an
expected failure that required a mocked limiter to ignore a full backlog, which fails searches.

## The oscillating backlog

A second independent tester found the fix incomplete. With a 300 ms fsync and three clients that send batches of 200 documents of 1,000 words,
the node kept its shards in 3 of 6 runs: 802 documents/s, against 4,192 once it was killed.

**Cause,** from a trace of each check in three runs. The time in writes nearly always exceeded its threshold. The backlog did not: each finished
build empties it, so it alternates around the threshold of 1.5 MiB, as in 3.3, 1.4, 3.2, 0.5, 2.2, 4.2, 1.0. One low sample resets the count of three.
The last shard was handed over after about 6, 9 and 15 s.

**Fix.** A node stays disk-bound until its disk is no longer busy. A put that waits for the backlog goes to the new leader once its node has resigned.

| Documents/s after the first 9 s, at a load average of 17 to 43 | Before | After | With the node dead |
|---|---|---|---|
| One node, 300 ms fsync | 3,117; 746, without a handover | 2,654; 2,759; 2,452; 2,503; 3,057 | 2,388 to 3,458 |
| One node, 100 ms | 1,931, without a handover | 2,336 | 2,493; 2,077 |
| All nodes, 30 ms; no handover | 2,624 | 2,675 | 2,596; 2,111 |
| No delay; no handover | | 3,341 | 2,965 |

No concurrent search failed.

**Cost.** After a handover the load no longer waits for the slow node, so [stopping another node](slow-follower-stalls-failover.md) can stall the site for longer.

**Test.** `test_node_stays_disk_bound_while_its_backlog_oscillates` and `test_waiting_put_fails_once_the_leader_has_resigned` in `tests/node/test_put_backpressure.py`,
and `test_load_beside_a_slow_node_reaches_half_the_rate_without_it` in `tests/known_issues/test_slow_disks.py`.

## Still open

The handover takes about 5 to 10 s, and bulk puts wait until then. Admitting them would remove the limit that protects searches.
The expected failure `test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts` in `tests/known_issues/test_slow_disks.py` allows 2 s per put,
in virtual time. On real processes, a slow machine could pass that bound, and could exceed one of 0.5 s without the fault.
