# A list from before a restore outranked the newer list

**Found by** a tester, with two scripts. Both are regressions of 3358e09.

**Symptom.** All banks were restored while the coordinators kept running.
- A round committed a number that had been abandoned before the restore. After a registry loss, the version was unlisted and its round failed, in 2 of 2 runs.
- An upload failed with 503. After a failover to the leader from before the restore, it became active, although the registry was intact.

**Cause.** To narrow [an older bug](failed-operation-takes-effect.md), a coordinator kept its list of abandoned versions in memory across its terms.
Lists are ordered by epoch, and a restore without the registry lowers the epoch. The remembered list then outranked the later ones.

**Failed attempt.** 0e2c96e ignored the remembered numbers that no site had reserved, after [a first loss](takeover-abandons-committed-versions.md).
They could thus be reused, and counted as abandoned again once they were.

**Fix.** The remembered list and that filter are removed. A takeover reads only the registry and the sites.

**Cost.** A failed operation can again take effect without a restart of the leader, if the registry is lost before a majority has the list. That loses no version.

**Tests.** `test_list_from_before_a_restore_*` in `tests/coordinator/test_restores.py`.
`test_failed_rollback_stays_failed_if_the_leader_outlives_the_registry` is now an expected failure.
