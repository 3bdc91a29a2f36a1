# A receipt was issued while a removed node's disk held the text

**Found by** a review of the manual, which stated it as a limit.

**Symptom.** A node that was silent for 30 s during its removal left the site with its shards. `erase` then gave a receipt for a text that was still on that disk.

**Cause.** The placement forgot the node, together with the fact that it had not deleted its data.

**Fix.** The placement keeps such names in `unwiped_nodes`, and an erasure lists each as unfinished. The remaining nodes erase as before. An administrator ends that with `erase --wiped NAME`,
which is audited and refused for a present node. `cluster resize` deletes a local node's data itself, and confirms it.

**Rejected.** Keeping the node in the placement would never end the resize, and would leave the site unhealthy. A receipt with exceptions would pass in every script that checks only the exit code.
Dropping the name when a node of that name joins again is wrong if that one has a new disk.

**Cost.** One further step after the removal of a dead node. The list is part of a log command, so it needs feature level 2. A tester found that a restore from nothing forgot it; that now takes the names of the backup and of the planning host, so one may need a second confirmation. The former disk of a replaced node stays unknown, since no process of the site sees that replacement.

**Test.** `test_erasure_waits_for_the_disk_of_a_node_that_was_removed_while_it_was_down` in `tests/placement/test_spares.py`, and `tests/placement/test_unwiped_nodes.py`.
