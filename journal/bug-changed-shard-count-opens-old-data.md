# A node served data of another shard count

**Found by** an independent test of the operator's tools.

**How it showed.** A bank provisioned again with another `shard_count`, kept its data directories and restored a backup. Lists held
ids twice. After all 100 documents were deleted, another bank still found 28 (4 to 2 shards) or 78 (2 to 4), and erasure left their text.

**Cause.** A data directory recorded neither its site nor its shard count, and a node ignored the shards that it did not host.

**Fix.** `placement.json` holds both, from a node's start or `backup install`. The node and `preflight` refuse a directory that differs,
or that holds an unhosted shard, before a database is opened for writing (`node/state/placement.py`). Without the file, as after an
upgrade, up to 10,000 ids of each shard must map to that shard. They come from the database and from the log, because a database has
no write-ahead log and can be empty at the start. The first fix omitted that check, and so accepted a raised count.

**Tried.** Without the file, requiring exactly the hosted shards. That also refuses a node that has lost a shard during the upgrade,
which must start and close the site (`test_shard_that_is_lost_during_the_upgrade_closes_the_site` failed).

**Cost.** One new file, and a read of those ids at each start until it exists.

**Still open.** The first start after the upgrade accepts another site's directory, because a shard's files name no site. It also accepts
a lower count if only shard 0 is stored, because all ids of shard 0 map to it under every lower count. Other shards' nodes refuse that count.

**Test.** `tests/process/test_placement.py`, with an expected failure for the open cases.
