# One cut link between two nodes blocks a cutover (open)

**Found by** an independent test of the known limits.

**Symptom.** A rollback was not active after 40 s, although searches and puts succeeded. The blocker was "shards [0] have no
majority of live replicas".

**Cause.** The coordinator keeps polling the node that answered last. If that node is cut off from a shard's leader, it counts
neither itself nor the leader as live.

**Fix.** None was tried, for lack of time. The coordinator could ask the site's next node while a report has that blocker.

**Expected failure.** `test_cutover_completes_without_the_link_between_two_nodes` in `tests/known_issues/test_rollouts.py`.
