# A shard without a majority delayed the erasure of other shards' training pairs

**Found by** a tester's reading, and reproduced by a developer.

**Symptom.** A site had 4 nodes, 4 shards of 3 replicas, and `erasure_deadline_s = 40`. Two nodes were killed, and a text was overwritten in a shard that kept
its majority. Its training query was still in both remaining databases after 150 s. Status reported the overdue erasure, as DEL-4 requires.

**Cause.** A node removed outdated pairs only after it had confirmed the logs of all its shards.

**Fix.** A scheduled pass that cannot confirm every log saves its applied indexes as `partial_removal`. After the usual
[wait for reloads](erasure-during-reload-removes-pairs.md), each confirmed shard commits its removal, and another pass compacts the database.
The query was then gone after 60 and 61 s. With one killed node it also takes 61 s, because a leader keeps its log for 60 s for a silent follower.
The node still counts as overdue, and issues no receipt, until all its shards are back.

**Options.** Running the ordinary removal for the confirmed shards would block the complete one for 3 hours whenever one shard catches up slowly after a restart.

**Cost.** Further passes during such an outage: at most one per shard and scheduled pass.

**Test.** `test_shard_without_a_majority_does_not_delay_the_removal_of_another_shards_pairs` in `tests/erasure/test_references.py`.
