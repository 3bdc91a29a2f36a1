# `replace` accepted a peer with a corrupt log

**Found by** an independent test of the operator's tools.

**How it showed.** One node lost its disk, and another restarted with a flipped byte in its log. `replace` succeeded, 20 acknowledged documents were gone, and the site stayed open.

**Cause.** The damage was logged and forgotten. A replica learned that it lacked entries only once the dead peer had answered.

**Fix.** `log.synced` holds the last fsynced position. A log that ends before it, or is new, is durably marked until its replica has caught up. `replace` refuses beside such a peer, or one of an earlier generation. Without `replace`, the replicas close the site themselves.

**Options.** Treating every invalid tail as damage would close a site after a power loss. Searching for a valid record after the damage misses a cut and the last record, and mistakes a torn group commit for damage.

**Cost.** See [shard-generations.md](../shard-generations.md).

**Test.** `test_damaged_peer_blocks_a_replacement_and_keeps_no_index_of_lost_rows` and `test_torn_writes_on_every_replica_close_nothing` in `tests/backup/test_generations.py`.
