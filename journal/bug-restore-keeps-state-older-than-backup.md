# `backup restore` kept state that was older than the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A shard continued from a stale replica, or an older backup was restored before the newest. The restore exited
with 0, and the newest backup's edits, deletes and private flags were missing.

**Cause.** The restore skipped every id that the shard knew. It assumed that the shard's state is newer than the backup's.

**Options.**

- Overwriting always would undo the writes between the loss and the restore.
- Refusing a backup that is ahead of the shard would also withhold the missing documents.
- A timestamp in every record would depend on clocks, and old records have none.

**Fix.** Each row and tombstone has an *origin* (`storage/origins.py`). A shard lists its ended generations with their last index and
row count, which gives the generation of every written row at no cost per put. A restored row or tombstone stores the backup's position.
A backup supersedes an older origin, unless the shard's history contains the backup's position. Equal documents only get the new origin.

Three traps:

- A backup also holds the tombstone of a document that was saved again. Its documents come first and take the backup's origin, so that
  tombstone supersedes nothing. The SDK of 4c9f90c re-encodes document frames but not tombstone frames, so a new field of the page would
  have reached only the tombstones, and deleted live documents. The position therefore travels in the cursor.
- A case deletion stored only those `except_ids` that the shard did not know. It now stores all that were not written since the loss.
- A write between a rollback and its detection has the backup's generation, and would count as older. A node now refuses a gateway's
  writes until that gateway has reported its position, for at most 10 s after the node's start, because a cut link forwards writes but no reports.

**Cost.** One log command, about 20 bytes per restored document, one byte per tombstone, and one more pass over the file. Backups of
earlier releases, which reused log indexes after a loss, are ordered among themselves by their times.

**Tests.** `tests/backup/test_newer_backup.py`, and `test_newer_backup_replaces_what_an_older_one_restored` in `tests/backup/test_outdated_state.py`.
