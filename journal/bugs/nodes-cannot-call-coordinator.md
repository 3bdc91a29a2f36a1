# Nodes that cannot call the leading coordinator fail every round

**Found by** an independent test of the known limits.

**Symptom.** With only the nodes' connections to the leader dropped, 36 consecutive rounds failed, and no standby took over.

**Cause.** Only the leader holds the candidate, and it resigns only if its own calls fail.

**Fix.** Nodes already ask every coordinator. A standby that lacks the file now passes each chunk request on to the leader.

**Rejected.** Resigning: it costs a round, and another node may be unable to call the next leader. A copy at the standby: it needs its own cleanup.

**Cost.** One more hop per chunk in that case.

**Test.** `test_round_commits_if_nodes_cannot_call_the_leading_coordinator` in `tests/process/test_rollout_faults.py`.
