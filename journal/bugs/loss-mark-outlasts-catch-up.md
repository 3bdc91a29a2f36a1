# The loss mark outlasts the catch-up

**Found by** seed 30 of the shard log's simulation. The change that introduced generations had made the simulator delay the next
damage until the mark is cleared. An independent review found that weaker, so the simulator has its earlier rule again.

**How it shows.** A replica catches up after a loss, and crashes before its next write. A second disk is damaged, so a majority
counts as lost and a generation starts. A later old disk is then excluded, and the shard makes no progress. No guarantee of safety
fails. The review saw this in 1 of 1,000 seeds.

**Cause.** The mark is cleared by the write after the one that completes the catch-up.

**Fix.** The catch-up now ends only when that write is durable. Until then the replica holds no lease, does not campaign, and status and
`replace` count it as still being refilled. The simulator's rule is unchanged, and seed 30 runs with the others again.

**Rejected.** Storing the borrowed position in place of the mark. A later round can lower that position to one that the log has already
reached, and a snapshot can precede its write. Both leave the same window.

**Cost.** Two more fsyncs before a repaired replica serves.

**Test.** `test_replica_that_crashes_right_after_catching_up_counts_as_intact` in `tests/simulation/test_shard_log_simulation.py`. It is
scripted, because any change of timing can make a seed pass. Seeds 0 to 999 of the plain, generation and clean-stop simulations passed.
