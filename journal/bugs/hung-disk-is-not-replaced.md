# No spare replaced a node whose disk hung

**Found by** a tester, by reading the code.

**Symptom.** Its shards kept two working replicas for as long as the process ran, beside an idle spare.

**Cause.** The planner replaced only nodes that sent no report, and such a node still answers.

**Fix.** A node refuses the report while a log write has been running for the demotion timeout, 15 s. A spare takes over `repair_delay_s` later. The replica keeps its vote until then, because two voters tolerate no death.

**Cost.** None. A disk that completes a write every few minutes is not replaced.

**Test.** `test_spare_replaces_a_node_whose_log_disk_hangs` in `tests/placement/test_moved_nodes.py`.
