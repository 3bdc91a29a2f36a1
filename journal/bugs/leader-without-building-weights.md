# A shard leader without the building weights blocked the cutover under writes

**Found by** the independent check of the promises.

**Symptom.** A leader had no room for the new weights. The cutover completed at an idle site, but not during continuous puts.

**Cause.** Readiness ignored that node, but its writes carried no vectors of the new version, so the other replicas always lacked the newest rows.

**Fix.** A node that has lacked a model of the record for 10 s hands its shards to a follower that does not, as [for the active one](leader-without-weights.md).

**Cost.** Shards can move while a large model loads. While no node of a shard has that model, no leader hands it over for another stall.

**Test.** `test_leader_without_the_building_weights_resigns_before_the_cutover` in `tests/process/test_stalled_node.py`.
