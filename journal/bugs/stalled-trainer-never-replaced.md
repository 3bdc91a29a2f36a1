# A stalled node kept its site out of every round

**Found by** an independent test of versions and training. With the first node's worker paused, every round failed, although two other nodes were healthy.

**Cause.** The coordinator changed nodes only after an error, and the node kept answering that it had no result yet.

**Fix.** After a third of the train phase, the coordinator polls two nodes in turn, and the first result wins. An independent test of this fix showed that the second node's failures dropped a site whose first node was only slow, so they no longer count. Rotating the first node by round would still have failed every third round.

**Cost.** Training that takes over a third of its phase runs at two nodes. A round with a stalled node takes 270 s longer by default. Status does not name that node.

**Test:** `test_second_node_trains_if_the_first_answers_but_is_stalled` in `tests/training/test_round_driver.py`.
