# A backup of a rolled-back shard claims every write (open)

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** `backup create` waited for three nodes that were starting from earlier copies of their disks. It saved 50 of 100
documents and printed "It holds every write acknowledged before" the current time, in 2 of 3 runs. The site closed just afterwards.
With intact disks, both runs saved all 100.

**Cause.** An export is refused only once the site is closed. The gateway sends the log positions that reveal the loss in a separate
periodic call, which the export can precede.

**Fix.** None was tried, for lack of time. The request that opens an export could carry the gateway's position of the shard.

**Expected failure.** `test_backup_that_waits_for_a_rolled_back_shard_is_refused` in
`tests/known_issues/test_operations.py`.
