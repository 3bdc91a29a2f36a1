# A node served data of another shard count

**Found by** an independent test of the operator's tools.

**How it showed.** A bank provisioned again with another `shard_count`, kept its data directories and restored a backup. Lists held
ids twice. After all 100 documents were deleted, another bank still found 28 (4 to 2 shards) or 78 (2 to 4), and erasure left their text.

**Cause.** A data directory recorded neither its site nor its shard count, and a node ignored the shards that it did not host.

**Fix.** `storage/placement.py` writes both to `placement.json`, at a node's start and in `backup install`. The node and `preflight`
refuse a directory that differs, or that holds an unhosted shard, before a database is opened. Without the file, as after an
upgrade, only an unhosted shard is refused.

**Rejected.** Hashing the stored ids: a database has no write-ahead log, so it can be empty at the start while the shard's log holds documents.

**Tried.** Without the file, requiring exactly the hosted shards. That also refuses a node that has lost a shard during the upgrade,
which must start and close the site (`test_shard_that_is_lost_during_the_upgrade_closes_the_site` failed).

**Cost.** One new file.

**Still open.** The first start after the upgrade accepts another site's directory, or another shard count, if the node hosts every stored shard number.

**Test.** `tests/process/test_placement.py`, with an expected failure for the open case.
