# `replace` discarded a stopped node's only copy of lost writes

**Found by** a review of the fix for [returned disks](../shard-generations.md).

**Symptom.** A site had lost every copy and was closed. One former disk was back, but its node was stopped. `replace` emptied it without a warning.

**Cause.** The refusal needed the node's own report of an earlier generation. It also read the policy, which needs a working shard 0.

**Fix.** While the status says that the site is closed, a node that does not answer needs `--accept-data-loss` too. Reading its disk was no
option: in a deployment it is on another host.

**Cost.** That option is also needed for a node that merely dies while the site is closed.

**Test.** `test_stopped_node_with_the_only_copy_of_lost_writes_is_not_replaced` in `tests/backup/test_late_mounts.py`.
