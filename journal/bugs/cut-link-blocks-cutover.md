# One cut link between two nodes blocks a cutover

**Found by** an independent test of the known limits.

**Symptom.** A rollback was not active after 40 s, although searches and puts succeeded. The blocker was "shards [0] have no
majority of live replicas".

**Cause.** The coordinator keeps polling the node that answered last. If that node is cut off from a shard's leader, it counts
neither itself nor the leader as live.

**Fix.** A report says whether its node sees a shard without a live majority. The coordinator's next poll then starts at another node.

**Rejected.** Asking all nodes in each poll: a paused one would delay every report. Rotating in every poll: that seeks out the most optimistic view.

**Cost.** One optional field.

**Test.** `test_cutover_completes_without_the_link_between_two_nodes` in `tests/process/test_rollout_faults.py`.
