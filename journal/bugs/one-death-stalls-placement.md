# One death during a resize stalled the moves for ever

**Found by** testers, in four ways: a new node died just after it became a voter (from three nodes to four, and to six); a node died while a site shrank; and a node died
while a resize waited for hosts that were not installed yet. A spare was ready each time. The moves stayed at 95% with no blocker, and shards kept two replicas.

**Cause.** The planner and each shard's log waited for each other.

1. The log keeps an outgoing voter until its successor votes. Meanwhile its leader reported no voters, so the planner saw none serving, and never exchanged the dead successor.
2. `force_restart` ignored a dead node only if it was leaving, while `assign_targets` had already taken the target of any dead one.
3. `assign_targets` replaced dead nodes only when no resize was pending, and planned a resize only when all its hosts answered.

The planner's test missed this because its model changed voters atomically, always reported them, and killed a node only during a resize from three nodes to six.

**Fix.** A leader reports its voters whenever none is staging and they are no more than the members. `force_restart` ignores every absent node without a target. Dead nodes are
replaced also while a resize lacks hosts. The status names a silent node that still votes.

**Cost.** A forced restart pauses the shards that the node shares with the dead one. No message changes.

**Test.** `tests/placement/test_liveness.py` runs the planner against the real `Reconfiguration` and report rule, with one permanent death, for 40 seeds of each of ten resizes.
Every one of the ten had stalling seeds before the fix, and none has now.
