# A reload kept another site's former placement

**Found by** a tester of the operator's tools, by reading.

**Symptom.** A call for a foreign shard went to its former replicas. Only the unit test shows it: two running deployments of seven nodes, going from 3 to 6 and from
6 to 8 shards, passed searches and access requests without the fix.

**Cause.** `Network._update_peers` compared only the peers.

**Fix.** It also compares their shards.

**Test.** `test_calls_follow_the_changed_placement_of_another_site` in `tests/transport/test_network.py`.
