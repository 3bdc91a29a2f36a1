# An emptied node with an outdated placement closed its site

**Found by** a tester, by reading the code. Seven starts had not shown it.

**Symptom.** Two spares had replaced its peers. It started while they were paused, met its former peers first, and began a generation. The site closed with "shard 0 may have lost acknowledged writes".

**Cause.** Its entry named two peers that no longer held the shard. They answered like emptied disks, so it counted a lost quorum. A generation needs every node of the site, but it knew only those three.

**Fix.** A node that answers a recovery request without a replica first sends its placement, on the same connection. The asking node then awaits the present voters too.

**Rejected.** Polling until a node answers, before the shards are opened: at a site's first start none listens.

**Cost.** One existing message per such answer, at a site whose replicas have moved.

**Test.** `test_emptied_node_that_meets_only_its_former_peers_starts_no_generation` in `tests/placement/test_moved_nodes.py`.
