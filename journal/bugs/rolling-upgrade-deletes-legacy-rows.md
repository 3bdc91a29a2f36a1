# A rolling upgrade deleted the first chunks of whole legacy rows

**Found by** a tester of mixed releases, before any release had this code. A site had abandoned a restore under 0.2.0, and was then upgraded node by node. It lost 25 of 1,200 documents.

**Cause.** The [removal of partial records](abandoned-restore-leaves-partial-records.md) deletes a solitary first chunk if no shard has linked a chunk `ID#N` to it. A leader of 0.2.0 confirms the request for links,
but sends them only for a shard with a loss. So chunks in its intact shards went unseen.

**Fix.** That removal asks with a method of its own, which 0.2.0 does not serve. It fails and is repeated until every leader has this release.

**Rejected.** Waiting for the finalisation. A site that abandons a restore before it could then not reopen.

**Cost.** A site with both releases that abandons a restore with such rows stays closed until its nodes are upgraded.

**Test.** `test_first_chunk_stays_while_a_leader_of_the_previous_release_may_hold_the_others`.
