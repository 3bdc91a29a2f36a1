# A gateway with the former shard count wrote backups that lacked half of the documents

**Found by** a tester.

**How it showed.** A site was restored from 2 into 4 shards, and one gateway kept running. Its backup verified, with 191 of 400 documents. It also listed 191 ids, and reported `healthy`.

**Cause.** Every route that visits all shards counts them by the gateway's own entry.

**Fix.** Such a gateway stops once a majority of the nodes report another count. That takes up to a second, in which a backup could still start.
So the gateway's position report names its count, and a node refuses a report with another. Without a report, no export or restore begins.

A first version made the nodes refuse every call of that gateway. It was removed, because it duplicated the stop, and refused the call that leads to it.

**Cost.** None.

**Test.** `test_gateway_with_another_shard_count_serves_no_backup` in `tests/backup/test_running_gateway.py`.
