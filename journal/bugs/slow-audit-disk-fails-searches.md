# One slow audit disk failed searches and stalled writes

**Found by** two independent testers, who delayed fsync on running clusters. It was a regression of the
[attempt to lose no record in a crash](audit-records-lost-in-crash.md).

| Fault | With unbounded waits (the testers' runs) | After the fix (one run each) |
|---|---|---|
| fsync hangs or takes 1.5 s at one node of three | 6 of 24 batches had failed searches; 7 of 24 exact searches got 503 after 60 s | No failure |
| 1.1 s at all nodes of one bank | 22 of 22 searches of another bank got 503 | 112 of 112 answered |
| 4 s at one of two gateways | 34 of 34 searches got 503; 5 puts in 40 s, of 7.9 s each | 192 of 192 answered; 359 puts, median 9 ms |
| 20, 60 and 200 ms at a gateway, one bank paused, `timeout_ms` 300 | Medians of 311 and 380 ms; up to 691 ms | At most 296 ms |

**Cause.** A node's reply waited for its fsync without a bound while the node answered pings, so only the hedge budget rescued
searches. The guess that hedges cover a slow disk was wrong, and the test had one node per site. A gateway waited at least 0.5 s after
a fan-out that ends at the deadline. A write waited up to 30 s and succeeded, so clients stayed at that gateway.

**Fix.** Searches and writes wait at most 100 ms per record, within their deadline, and are then answered. They skip the wait from the
moment a write has taken 50 ms, since a record waits for two writes, until one is faster. Children learn that state from their parent.
Reads of content still need a durable record.

**Considered, not tried.** Failing over outside the hedge budget does not help a bank whose nodes share slow storage. Marking a slow
process as not ready has the same limit. Reserving time for an fsync in each fan-out needs a bound on the fsync.

**Cost.** A crash while the disk is slow loses records again. The outages were worse.

**Test.** `tests/audit/test_slow_disk.py`. It replaces the test that required a 503 from a stalled disk. `test_durable_records.py` first
extended the bound to 30 s, which left the default untested. It now keeps the default, and acts only after it has measured a write below 50 ms.
Its assertions on time are lower bounds, which a busy machine cannot break.
Those cases stub fsync and lack the kill during a stalled write, so `test_crash_durability.py` keeps the original ones, with the extended bound.
