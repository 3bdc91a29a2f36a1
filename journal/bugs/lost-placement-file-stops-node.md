# A former spare did not start without `site-placements`

**Found by** a tester, who removed each small state file in turn.

**Cause.** Only that file's existence showed that the node's shards could differ from its entry. Without it, the directory looked like one of another configuration.

**Fix.** `placement.json` records that too. The node then learns the placement from its peers, as after a damaged file.

**Cost.** One field, which earlier releases ignore.

**Test.** `test_former_spare_starts_without_its_placement_file` in `tests/placement/test_moved_nodes.py`.
