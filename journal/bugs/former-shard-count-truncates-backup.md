# A gateway with the former shard count wrote backups that lacked half of the documents

**Found by** a tester.

**How it showed.** A site was restored from 2 into 4 shards, and one gateway kept running. Its backup verified, with 191 of 400 documents. It also listed 191 ids, and reported `healthy`.

**Cause.** Every route that visits all shards counts them by the gateway's own entry.

**Fix.** The position report names the gateway's count. A node with another count then answers every call of that gateway with 503 and the remedy.
A check per method was rejected, because the next such route would lack it. Stopping the gateway was rejected, because one misconfigured node could stop them all.

**Cost.** That gateway's searches fail too. **Left:** a listing can precede the first report after a node's start, by up to 0.25 s. A backup or write cannot.

**Test.** `test_gateway_with_another_shard_count_serves_no_backup_or_listing` in `tests/backup/test_running_gateway.py`.
