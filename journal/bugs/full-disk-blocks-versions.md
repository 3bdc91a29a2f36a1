# A full disk at a coordinator or a gateway blocked new versions

**Found by** the independent check of the promises, as two bugs.

**Symptom.** A leader without space failed every round while two standbys idled. One of a site's two gateways without space blocked the
cutover, and status showed no problem.

**Cause.** Both stayed alive, and only logged the error.

**Fix.** A leader with a standby resigns after a round or request fails on its disk. A gateway reports the error in its heartbeats. It then
counts like a dead one for readiness, and status names it.

**Rejected.** Resigning after failures of background downloads too: if all disks are full, the leader would change continuously.

**Cost.** The operation that meets the full disk still fails. After the cutover, that gateway refuses searches until it has space.

**Tests.** `test_leader_with_a_full_disk_resigns` in `tests/coordinator/test_recovery.py`, and
`test_gateway_that_cannot_store_a_model_does_not_block_the_cutover` in `tests/process/test_rollout_recovery.py`.
