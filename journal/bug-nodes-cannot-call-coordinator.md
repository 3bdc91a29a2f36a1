# Nodes that cannot call the leading coordinator fail every round (open)

**Found by** an independent test of the known limits.

**Symptom.** With only the nodes' connections to the leader dropped, 36 consecutive rounds failed, and no standby took over.

**Cause.** Only the leader holds the candidate, and it resigns only if its own calls fail.

**Fix.** None was tried, for lack of time. The leader could resign after such a round, or a standby could fetch the candidate for
the nodes.

**Expected failure.** `test_round_commits_if_nodes_cannot_call_the_leading_coordinator` in `tests/known_issues/test_rollouts.py`.
