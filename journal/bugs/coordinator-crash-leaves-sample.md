# A coordinator's crash left the round's sample on the nodes

**Found by** a tester of training and rollouts.

**Symptom.** After a kill of the coordinator during a round, nodes kept their samples for up to 27 minutes. `erase` failed with "waiting for a training round", and a resize waited too.

**Cause.** The end of a round was one unacknowledged notification from the process that ran it. The next leader sent none, and a disconnected node missed it.

**Fix.** Every leader tells each node the number of the last ended round, every 2 s until that node acknowledges it. The message is the existing one, so nodes of 0.2.0 obey it too.
While no coordinator reaches a node, its timer still ends the round.

**Rejected.** Letting an erasure abort the round would make one bank's erasure cost all members a round.

**Cost.** One call per node after each round and each change of the leader.

**Test.** `test_round_of_a_killed_coordinator_leaves_no_sample` in `tests/erasure/test_obstacles.py`.
