# An intact node is suspended after the upgrade

**Found by** an independent test of the recovery from lost data.

**Symptom.** A site was restored by an earlier release, and one of its sole replicas later got a new disk. After the upgrade another
shard started a generation. The intact node stopped serving, and status advised replacing it.

**Cause.** Any later generation confirmed the old restore, whose announcement suspended a node that had never stored its time.

**Fix.** Only the restore's own generation confirms it.

**Cost.** A node stops announcing a restore once all its shards have started later generations.

**Test.** `tests/node/test_restore_announcement.py`.
