# An invalid reload ended the coordinator

**Found by** an independent test of the operator's tools. After a reload that listed three coordinators without an `[etcd]` table, the process exited.

**Cause.** Such a reload restarts the service, and nothing handled a failure of that start.

**Fix.** The service then starts with the last files that it served, and reports a failed reload. Validating more beforehand would have missed addresses that cannot be bound.

**Cost.** The failed reload still ends the leader's term.

**Test:** `test_coordinator_returns_to_its_earlier_files_if_the_reloaded_ones_fail` in `tests/operations/test_credentials.py`.
