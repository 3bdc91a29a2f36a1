# A shard that was lost during the upgrade did not close the site

**Found by** an independent test of the operator's tools.

**How it showed.** The nodes of shard 1 started empty at the upgrade from 0.1.0. Another bank got 109 of 200 documents with full coverage.

**Cause.** An absent site id was taken for a new site, and 0.1.0 stored none.

**Fix.** A shard 0 of generation 0 was created by an earlier release. It gets its site id before it answers another shard.

**Options.** Waiting for the periodic assignment would race with the empty shard's first record.

**Cost.** A site of an earlier release that is upgraded before all its shards have their first record closes needlessly.

**Test.** `test_shard_that_is_lost_during_the_upgrade_closes_the_site` in `tests/formats/test_stored_cluster.py`.
