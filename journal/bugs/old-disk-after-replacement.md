# An old disk corrupted every replica after a loss

**Found by** an independent test of the operator's tools.

**How it showed.** A site lost every copy, was restored and reopened. One former disk returned. The intact replicas appended its entries, and another bank found 11 to 15 of 20 deleted documents, while status was healthy.

**Cause.** The emptied shard used terms and log indexes again, and log matching compares only those.

**Fix.** Every loss starts a generation, and the recovery exchange excludes a disk that missed it. Status names the node. Its document count no longer counts for the site.

**Options.** See [shard-generations.md](../shard-generations.md).

**Cost.** That node counts as dead until it is replaced. Terms are larger, and `RecoveryReply` has two more fields.

**Test.** `test_disk_from_before_a_loss_is_excluded` in `tests/backup/test_generations.py`, and `tests/simulation/test_shard_log_generations.py`.
