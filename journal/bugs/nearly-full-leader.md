# A leader without room for a term segment blocked all puts

**Found by** an independent test of the core.

**Symptom.** A leader's disk had room for its log, but not for a merged term segment. Every put to its shard got 503, and status was healthy.

**Cause.** Puts wait while the leader's term index falls behind, and the failing merge was retried for ever.

**Fix.** A term index has stalled if it falls behind with the same first pending row in five consecutive one-second checks. Status then
names the node, and its replica is not *writable*. Followers report that flag in their acknowledgements. A leader that is not writable
in three checks transfers its shard to a follower that is, and its waiting puts are redirected.

**Rejected.** Exiting: the node still completes a majority and answers searches. Reacting to the error alone: that misses a hung job.
Resigning to any follower: with three full disks the leadership would circle, and interrupt the deletes that free space.

**Cost.** Puts to the shard wait for up to about 8 s, once. A merge of that length under a bulk load may move a leader too.

**Test.** `test_leader_that_cannot_save_its_term_index_resigns` in `tests/process/test_stalled_node.py`.
