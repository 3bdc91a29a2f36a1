# A shard stays down after two disks were mounted late (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** Two of three nodes started before their volumes were mounted, and were restarted with them. The shard stayed down,
although each disk had every document. This is a regression: before generations it recovered.

**Cause.** The two empty replicas start a generation, which excludes both returning disks.

**Fix.** None was tried, for lack of time. Generations stay, because without them an old disk can revive deleted documents.

**Expected failure.** `test_shard_recovers_after_two_disks_were_mounted_late` in `tests/known_issues/test_recovery.py`.
