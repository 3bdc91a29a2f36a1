# The loss mark outlasts the catch-up

**Found by** seed 30 of the shard log's simulation. The change that introduced generations had made the simulator delay the next
damage until the mark is cleared. An independent review found that weaker, so the simulator has its earlier rule again.

**How it shows.** A replica catches up after a loss, and crashes before its next write. A second disk is damaged, so a majority
counts as lost and a generation starts. A later old disk is then excluded, and the shard makes no progress. No guarantee of safety
fails. The review saw this in 1 of 1,000 seeds.

**Cause.** The mark is cleared by the write after the one that completes the catch-up.

**State: open; no fix was tried.** Storing the borrowed position in place of the mark would let the log itself show the catch-up.

**Test:** `test_replica_that_crashes_right_after_catching_up_counts_as_intact` in `tests/simulation/test_shard_log_simulation.py`.
