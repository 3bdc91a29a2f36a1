# One slow disk at a leader stopped its site

**Found by** a review of the released code, and reproduced by an independent test.

**Symptom.** With a 4 s fsync at one leader under 5 puts/s, 0 of 150 searches of another site succeeded, 15 to 45 s into the fault.

**Cause.** Every commit needs the leader's own fsync, and a lease needs the newest entry applied within 2.5 s. The leader stepped
down only after one write had taken 10 s.

**Fix.** At each heartbeat a replica samples the index that a majority holds without it. It *lags* if it has not stored that index one
election timeout later. A lagging leader tells a follower to campaign, and steps down. For 20 s after a lag, a replica does not ask
for the leadership and does not pace bulk writes. After eight lagging heartbeats within 20 s, status names the node. Votes and the
commit rule are unchanged.

**Rejected or corrected.**

- A shorter absolute timeout: three equally slow disks would then elect leaders without end.
- An ordinary transfer: it waits until the log is committed, and so for the slow disk.
- With a varying fsync of 0.4 to 2.4 s, the new leader's lease lapsed in the simulator. The first guess was late detection, and sampling
  every heartbeat did not help. The cause was pacing: the slow replica, now a follower, held back the healthy one.

**Result.** 150 of 150 searches. In the simulator the other replicas keep their leases with delays of 2, 4, 8 and 1,000 s.

**Cost.** One late fsync at a leader causes an election. On an idle site the slow node takes its shard back, and the next write waits
for another one. Acknowledgements have one more field. A slow disk beside a dead replica still slows the shard.

**Tests.** `tests/simulation/test_slow_disk.py`, `test_build_finishes_while_the_fsync_of_one_node_hangs`.
