# A new replica counted as a second lost disk

**Found by** seed 4450 of the membership simulation, with one more random draw in `crash`. It failed `single_generation`, and a loss of writes was suspected.

**Cause.** No write was lost. A replica cannot tell its new log from an emptied one, so it counts as having lost entries until it reaches the position that it has borrowed.
The leader promoted a learner that kept up with the committed entries, but lacked one uncommitted entry of that position. The learner then crashed, and borrowed a later one.
When a voter's disk was emptied, two of three participants had "lost entries", so the shard started a generation, which closes the site.

**Fix.** A follower's acknowledgement says that its log still counts as lost, by an `exchange_index` of -1. The leader promotes no such learner. A leader of release 0.2.0 reads that value as it reads 0.

**Rejected.** Not counting a staging replica among the lost ones. It may have voted under a configuration that only lost disks held.

**Cost.** A promotion can wait for one more heartbeat. The message's layout is unchanged.

**Test.** `tests/simulation/test_voter_changes.py::test_new_replica_counts_as_no_lost_disk_before_it_has_caught_up`. Seed 4450 passes too.
