# One node with a full disk failed every round

**Found by** the independent check of the promises.

**Symptom.** With three banks, one training node had no room for the candidate. Each round chose it again, and failed in `evaluate`.

**Cause.** Another node could take over only in `train`.

**Fix.** A step that fails twice now starts [another attempt](node-restart-fails-round.md), on another node of that site.
In `evaluate`, [another node takes over](round-unmasks-two-sets.md) within the attempt.

**Cost.** Each round trains twice until the disk is repaired. A step that fails on every node ends the round only after four attempts.

**Test.** `test_another_node_replaces_one_whose_disk_is_full` in `tests/training/test_round_driver.py`.
