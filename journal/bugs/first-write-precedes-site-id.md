# A shard that was lost just after its first writes counted as new

**Found by** CI, where `test_lost_shard_refuses_writes_until_its_restore_and_an_intact_one_is_skipped` failed once: the site never closed.

**Cause.** A shard counts as lost only if shard 0 has a site id, which it stores in the background once every shard has a record. Writes did not wait for
that. With the assignment delayed by 8 s, the test failed in the same way: the shard's acknowledged writes were gone, and it served as an empty one.

**Fix.** The first write of a shard waits until its loss would be detected. The test is unchanged, and passes with that delay too.

**Rejected.** Waiting for the id in the test, which would hide the loss. One id per shard: it would let a new site accept writes while one of its shards has never started, but needs
a new log command and a migration.

**Cost.** A new site accepts writes once all its shards have started. On a node without shard 0, a write to an empty shard makes one more call.

**Test.** `tests/node/test_loss_detection.py`.
