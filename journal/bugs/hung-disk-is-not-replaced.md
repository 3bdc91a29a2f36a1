# No spare replaced a node whose disk hung

**Found by** a tester, by reading the code.

**Symptom.** Its shards kept two working replicas for as long as the process ran, beside an idle spare.

**Cause.** The planner replaced only nodes that sent no report, and such a node still answers.

**Fix.** A node refuses the report while a log write has been running for the demotion timeout, 15 s. A spare takes over `repair_delay_s` later. The replica keeps its vote until then, because two voters tolerate no death.

**Second fix.** A tester then hung a spare's disk. It has no log, so it kept its target beside an idle second spare, and status did not name it. Any file write that hangs for 15 s now counts too, and is a problem in the status.

**Cost.** None. A disk that completes a write every few minutes is not replaced.

**Test.** `test_spare_replaces_a_node_whose_log_disk_hangs` and `test_second_spare_takes_over_from_one_whose_disk_hangs` in `tests/placement/test_moved_nodes.py`.
