# After an earlier restore from nothing, a lost shard never recovered

**Found by** a tester.

**How it showed.** A site of six nodes was restored, and later lost shard 0 and then shard 1. The replacements of shard 1 waited for ever, and the other nodes reported `ignores`.

**Cause.** Only a replica that was still in the restore's generation announced it. The other nodes shared no shard with the replacements, and dropped their recovery requests unanswered.

**Fix.** A node with a serving replica answers a peer that has no generation with its own. Announcing to all peers was rejected: a damaged number would stop nodes that have a valid one.

**Cost.** None.

**Test.** `test_replacement_learns_a_restore_in_whose_generation_no_replica_remains` in `tests/backup/test_later_losses.py`.
