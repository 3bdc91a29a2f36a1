# A member was neither searched nor listed as missing

**Found by** the independent test of the operator's tools.

**Symptom.** Searches reported full coverage without a bank that had joined: at a site that was down during the change and returned
without a coordinator, and everywhere after a standby with the earlier consortium file took over.

**Cause.** Replies carried a record only for a newer version. And a leader removed every member that its own file lacked.

**Fix.** A search names its record's sequence, and a site with a newer record attaches it. The gateway repeats the search if the members
or quorums differ. The consortium file has a `revision`, which the record keeps, and a coordinator with a lower one does not lead.

**Rejected.** Letting that coordinator lead without changing the members: it cannot reach the new bank, so it could not retire a version there.

**Cost.** One integer per site request. A failover takes 15 s longer for each outdated standby. A file that is edited by hand keeps its revision.

**Tests.** `test_search_covers_a_member_that_joined_while_the_own_site_was_down` in `tests/process/test_rollout_recovery.py`, and
`test_coordinator_with_an_outdated_consortium_file_removes_no_member` in `tests/coordinator/test_recovery.py`.
