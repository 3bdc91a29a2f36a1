# One slow node throttles bulk loads (open)

**Found by** an independent test of search. With a 300 ms fsync at one node of three, four concurrent loads of 12 MB took 29 and 68 s.
Before [the backlog limit](bug-prose-load-fails-searches.md), they took 12 and 17 s.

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

**Expected failure.** `test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts`, which checks the limiter without a cluster.
