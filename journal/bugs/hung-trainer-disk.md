# One node's hung disk failed every round

**Found by** an independent test of rounds and rollouts.

**Symptom.** With three banks, fsync hung at one training node. Each round chose that node, and failed at the deadline of `evaluate`.

**Cause.** The candidate's download blocked while the node answered polls, and only `train` was hedged.

**Fix.** [Any node can evaluate](round-unmasks-two-sets.md), so that phase is hedged too. A node's reply says whether a write has run for 15 s,
which starts the hedge before a third of the phase has passed. The round that had failed committed after 17 s.

**Rejected.** Failing the step while the disk is stalled: that drops a site whose only node is merely slow.

**Cost.** A field in `StepReply`, and a second evaluation at a slow site.

**Test.** `test_another_node_replaces_one_whose_disk_hangs` in `tests/training/test_round_driver.py`.
