# A shard stays down after two disks were mounted late (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** Two of three nodes started before their volumes were mounted, and were restarted with them. The shard stayed down,
although each disk had every document. This is a regression: before generations it recovered.

**Cause.** The two empty replicas start a generation, which excludes both returning disks.

**Partial fix.** The systemd units have `RequiresMountsFor` for their data and audit directories (`tests/cluster/test_unit_files.py`). No
reboot was tested. The exclusion stays: the two temporary disks were a majority and may have acknowledged writes, so admitting the
returning disks needs another generation and a proof that their logs are prefixes. That changes a voting rule, and was not simulated.

**Expected failure.** `test_shard_recovers_after_two_disks_were_mounted_late` in `tests/known_issues/test_recovery.py`.
