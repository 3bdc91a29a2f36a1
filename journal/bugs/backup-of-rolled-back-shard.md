# A backup of a rolled-back shard claimed every write

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** `backup create` waited for three nodes that were starting from earlier copies of their disks. It saved 50 of 100
documents and printed "It holds every write acknowledged before" the current time, in 2 of 3 runs. The site closed just afterwards.

**Cause.** An export was refused only once the site had closed. The gateway sends the log positions that reveal the loss in a separate
periodic call, which the export could precede.

**Fix.** A node opens an export only after the calling gateway has reported its position, while no reported entry is missing, and once
a new generation's first entry is applied. A position in the request was rejected: only a gateway's parent process has it.

**Cost.** A backup directly after a node's start waits for that report, about 250 ms.

**Test.** `test_backup_that_waits_for_a_rolled_back_shard_is_refused` in `tests/backup/test_restore_limits.py`.
