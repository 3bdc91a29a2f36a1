# A rolled-back shard reused the position that its gateway saw

**Found by** an independent test of the recovery from lost data.

**Symptom.** All disks of a shard returned to snapshots, and the gateway started last. The site stayed open, and another bank
found a deleted document. With one replica, writing clients and a running gateway, 2 of 4 rollbacks were missed too.

**Causes.** The replicas elect the same term again, and new entries reach the gateway's index. Reading the code showed three more ways
to miss a rollback. A position below the compacted log counted as present. A node kept only the highest position of all gateways, so
one that had followed the new history hid the others. A gateway accepted a reply to a position that it had since replaced.

**Fix.** The first entry of a term holds a random id of the leader's process, and a position includes it. The database keeps each term's
id and last index (`storage/term_history.py`), so compaction and snapshots lose nothing. Nodes keep one position per gateway. A gateway
moves to another leader's position only if the node has checked its present one.

**Rejected.** Random steps between terms: the 27 bits of a generation allow either many elections or few collisions, and compaction
would still hide the entry. A hash chain: checking a compacted index needs a stored hash per entry.

**Cost.** One database key per election, a new log command, and a third number in each position.

**Before the gateway's report.** The shard served other banks until a gateway reached it. A restarted replica now serves no search and no analyst's read until
a gateway has reported a position that it holds, or for 10 s. That is the cost of a restart while all gateways are down. Tests are in `tests/backup/test_witnesses.py`.

**Still open.** The shard serves deleted documents if every gateway that saw the delete stays down. The running processes are then in the same state
as after a power failure without that delete. Any rule that refuses in one case refuses in the other, so a dead gateway would stop the site.
No other bank can be the witness, because a delete must succeed without them. The expected failure is in
`tests/known_issues/test_shard_losses.py`.

**Tests.** `tests/backup/test_rolled_back_disks.py` and `tests/storage/test_term_history.py`.
