# A gateway with the former shard count acknowledged writes without effect

**Found by** testers. After a restore from 2 into 4 shards, a gateway that had kept running acknowledged deletes and private flags in the wrong shards. It also listed and backed up only half of the documents, and reported `healthy`.

**Cause.** Only data directories were compared with the shard count.

**Fix.** A node refuses ids of another shard, and any write that names another count. A gateway asks each node for its count once per connection, and exits if a majority has another.
Exiting covers every route, and a service manager restarts it with the edited entry. One node with a wrong entry stops no gateway.

**Cost.** One checksum per written id at the leader. All new checks of a write take 5 µs for one id, and 0.37 ms for 1,024.

**Tests.** `tests/process/test_shard_count.py`.

**A gap in the first fix,** found by a tester. In the second before it stopped, a resumed gateway returned half of a listing as complete. Listings and lookups now wait, like writes,
for the gateway's position report, which a node refuses under another count. That gateway's searches were thought to lack shards during that second. They do not, because the node selects the shards of a search:
with the check delayed, three layouts of one or two nodes returned every document.
