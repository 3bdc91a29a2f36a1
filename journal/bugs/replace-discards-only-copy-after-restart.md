# `replace` discarded the only copy of lost writes after its peers restarted

**Found by** a tester of the operator's tools.

**Symptom.** A site had lost every copy and closed. A stopped node got its former disk back, and its peers restarted. `replace` emptied that disk, in 4 of 4 runs.

**Cause.** The guard took a missing `closed_reason` for an open site. A restarted replica that awaits a peer has only its last flush, up to 300 s old.

**Fix.** The site must be proven open. For each of the node's shards, a peer of the newest generation must have applied a rollout record in that generation,
which follows the closure. If the shard has ever lost data, a replica of shard 0 must also be caught up. A flush at each closure was not tried:
it would miss a closure that is not yet committed.

**Cost.** `--accept-data-loss` was needed more often, until [flushes replaced the caught-up replica](replace-calls-reopened-site-closed.md).

**Test.** `test_stopped_node_with_the_only_copy_of_lost_writes_is_not_replaced` in `tests/backup/test_late_mounts.py`.
