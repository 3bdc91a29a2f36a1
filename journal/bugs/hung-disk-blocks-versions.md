# A hung disk at a gateway or the leading coordinator stopped new versions

**Found by** the independent check of the promises.

**Symptom.** One of a bank's two gateways stayed at "is loading the model", and blocked every cutover. A leader with such a disk failed
every round, and no standby took over.

**Cause.** Both reacted only to a write that returned an error.

**Fix.** `files.py` records when each running write or flush began. One that has taken 15 s counts like an error: the gateway reports it in
its heartbeat, and the leader resigns. A leader ignores writes from before its term, so the last live coordinator leads again.

**Rejected.** A timeout for the whole load or store: that takes minutes for a large model on a healthy disk, while one flush covers at most 4 MiB.

**Cost.** A disk pause of over 15 s at a leader with a standby fails the running round.

**Tests.** `test_gateway_with_a_hung_disk_does_not_block_the_cutover` and `test_leader_with_a_hung_disk_resigns`
in `tests/process/test_rollout_faults.py`.
