# `rolling-restart` reported a dead spare as restarted

**Found by** a tester.

**Cause.** It waited for `replicas_healthy`, which ignores nodes without shards.

**Fix.** After a node's restart, the status must also list that node as reachable. A dead spare still does not block the restart of the other processes before it.

**Cost.** A description that lists a node which is dead for good now stops the command there.

**Test.** `test_rolling_restart_fails_if_the_spare_stays_down` in `tests/placement/test_spares.py`.
