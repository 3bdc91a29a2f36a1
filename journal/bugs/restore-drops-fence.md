# A restore from nothing forgot a fence

**Found by** reading. No wrong answer was shown on a cluster.

**Cause.** A leader without a registry reads the sites' `fenced_below` to rule out that its predecessor activated a newer version.
A restored site reported the backup's value, so it denied a fence that the predecessor may have counted.

**Fix.** A restored shard 0 counts as fenced for every version that was not rejected.

**Cost.** If a rollout is running, that site's searches confirm the log of shard 0 until the cutover.

**Test.** `test_restore_from_nothing_keeps_versions_and_excludes_former_disks` in `tests/backup/test_backup_restore.py`.
