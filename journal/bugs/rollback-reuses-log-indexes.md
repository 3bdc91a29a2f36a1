# A restore misjudged the order of a backup and a shard

**Found by** a process test that failed in 1 of 3 runs, and by an independent test of commit 0325c37.

**Symptom.** A rolled-back shard ignored a newer backup. A backup replaced a put that followed an undetected rollback. At a site that
4c9f90c had refilled, an old backup undid later edits, deletes and private flags.

**Cause.** The restore compared log indexes of different histories. A rolled-back node keeps its generation until the loss is detected,
and all histories of 4c9f90c have generation 0. Every write counted as older than a backup that the shard's history did not contain.

**Options.** Comparing the write's term with the backup's last one failed when the lost history had held more elections. Clocks alone
would overwrite newer documents when one is wrong.

**Fix.** Rows and tombstones record their term. A backup's cursor lists the last entry of its last 48 terms, with each leader's random id.
A write is older only if both histories share a later term, or the backup has all that the shard has of the write's term. Two backups are
ordered only within a generation, since a later one may continue from a stale replica, and only if their positions and times agree. All other state stays, and the restore reports `unordered_count`.

**Cost.** Up to 1.6 KB in a cursor, and a term in each tombstone.

**Tests.** `tests/backup/test_restore_order.py`. [The remainder](restore-keeps-state-older-than-backup.md) is stale state that stays.
