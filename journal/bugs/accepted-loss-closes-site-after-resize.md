# After `--accept-data-loss` and a resize, one emptied disk closed the site

**Found by** a tester.

**Cause.** `replace` leaves `min_generation` in the node's configuration, and the node applied it to every shard that it ever hosted. An intact shard that had moved there had a lower generation, so an empty replica declared a loss.

**Fix.** The setting is ignored for a shard that may have arrived later: the placement is newer than the replacement, and the entry either lacks that shard or is newer too.

| Option | Why not |
|---|---|
| List the lost shards in the configuration | Release 0.2.0 refuses an unknown key, and existing files would keep the fault |
| Record the first start on disk | The fault is the loss of that disk |

**Cost.** If a resize is requested between `replace` and the replacement's first start, only the replicas and the gateways' positions detect the loss.

**Test.** `test_accepted_loss_concerns_no_shard_that_has_moved_to_the_node_since` in `tests/backup/test_later_losses.py`.
