# `replace` accepted a rolled-back peer

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** One node died, and the other holder of 20 puts and 20 deletes returned on an older disk. `replace` succeeded, and the site stayed open without them.

**Cause.** A rolled-back disk is consistent, so no node can know.

**Fix.** Gateways follow and save each shard's committed position, and send it to the nodes. `replace` refuses if no survivor has that entry. A leader that lacks it starts a generation, which also covers a rollback of every disk.

**Options.** Distrusting every peer that restarted after the death would close a site after each such restart. The gateways' heartbeat would miss the last writes before a failure.

**Cost.** See [shard-generations.md](../shard-generations.md). The loss stays silent if every gateway has lost its disk too, or if it is confined to the last 50 ms. Without `replace`, the shard serves until a gateway reaches its leader.

**Test.** `test_rolled_back_peer_blocks_a_replacement` and `test_rollback_of_every_disk_closes_the_site` in `tests/backup/test_generations.py`.

**Still open.** If no node and no gateway has a trace of a write, the site's state equals one in which it never happened. No other witness can help:
a write must be acknowledged while the coordinators and all other banks are unreachable, so it may change none of them. A rule could only close
the site in both states. For emptied gateways, that closes a site after a power failure and one lost gateway disk, and at every upgrade. For gateways that
are rolled back with the nodes, it closes the site after every power failure.
`test_rollback_closes_a_site_whose_gateways_lost_their_disks` in `tests/backup/test_restore_limits.py` is the expected failure.
