# The plan of a restore had no placement

**Found by** two testers.

**How it showed.** After a resize whose entry had reached only some hosts, one plan gave a shard two separate groups, and all its writes got 503.
After a spare's takeover, the shards went to the dead node, and the site stayed down.

**Cause.** Each host took its shards from its own entry, and all gave them the same revision. No takeover updates an entry.

**Fix.** The plan holds the newest placement among its host's entry, its saved placement and the backup's, and prints the nodes. The backup's counts only if it has the same nodes, because a site may be rebuilt on others.
`install` refuses a node that the plan lacks. A node without shards also keeps its `may_store_data`, so that an erasure still waits for its disk.

**Cost.** None measured. **Left:** a takeover after the backup is unknown to a plan on an empty disk. The printed nodes show that before any data is discarded.

**Test.** `test_every_node_gets_the_placement_after_a_spares_takeover` in `tests/backup/test_restore_plan.py`.
