# Watch events never expired at a bank without a watch

**Found by** a tester of sharing.

**Symptom.** After a bank had deleted its last watch, its events stayed beyond 90 days, with the ids of other banks' erased documents. The same held while no watched bank answered.

**Cause.** Only the update of a lane removed expired events.

**Fix.** The leader of shard 0 removes them every minute, before it lists events, and for an erasure. It commits the existing command with a progress that precedes every lane's,
so replicas of 0.2.0 apply it alike and no feature level is needed.

**Rejected.** Hiding old events from the listing would leave the ids on disk.

**Cost.** One read of the oldest event per listing.

**Test.** `test_events_expire_after_the_last_watch_is_deleted` in `tests/watches/test_retention.py`.
