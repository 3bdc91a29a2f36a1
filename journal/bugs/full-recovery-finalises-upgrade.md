# A full recovery finalised an upgrade

**Found by** a tester of mixed releases, before any release had this code. After the loss of all nodes and the registry, the coordinator started at its own highest feature level.
A bank on 0.2.0 then refused every record, and an upgraded one could no longer downgrade.

**Cause.** Without a record, a recovery looked like the founding of a consortium.

**Fix.** Each site's witness report has its finalised and its highest level. A founding takes the lowest of the highest levels, and a full recovery the lowest finalised one.

**Cost.** Two fields. If a site has lost its level with its disks, the consortium needs another `upgrade finalize`.

**Test.** `test_consortium_without_a_record_takes_no_level_that_a_site_lacks`.
