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

**A lower count.** All ids of shard 0 map to it under every lower count too, so a node with only that shard accepted one. It now refuses a count c
if all its n ids also fit c + 1, and the chance of that, (c / (c + 1))^n, is below 10^-12. That takes 40 ids for c = 1, and 207 for c = 7.

**Still open.** Fewer ids prove nothing, and the first start after the upgrade accepts another site's directory. A search of both stored clusters for
the site's name found it only in the rollout record and in shard files, which hold that record with every member's name. Votes are not stored, the audit chain starts from zeros, and
its records name own and foreign gateways alike. Only an access request names its owner, and a shard need not have one.

**Test.** `tests/process/test_placement.py`, with an expected failure for the open cases.
