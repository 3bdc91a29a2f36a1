# `backup restore` kept state that was older than the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A shard continued from a stale replica, or an older backup was restored before the newest. The restore exited
with 0, and the newest backup's edits, deletes and private flags were missing.

**Cause.** The restore skipped every id that the shard knew. It assumed that the shard's state is newer than the backup's.

**Options.**

- Overwriting always would undo the writes between the loss and the restore.
- Refusing a backup that is ahead of the shard would also withhold the missing documents.
- A timestamp in every record would depend on clocks, and old records have none.

**Fix.** Each row and tombstone has an *origin* (`storage/origins.py`). It is the term of the write, or the position of the backup
that supplied it. A backup supersedes an origin that is [proven older](rollback-reuses-log-indexes.md). Equal documents only get the new origin.

Three traps:

- A backup also holds the tombstone of a document that was saved again. Its documents come first and take the backup's origin, so that
  tombstone supersedes nothing. The SDK of 4c9f90c re-encodes document frames but not tombstone frames, so a new field of the page would
  have reached only the tombstones, and deleted live documents. The position therefore travels in the cursor.
- A case deletion stored only those `except_ids` that the shard did not know. It now stores all that were not written since the loss.
- A write between a rollback and its detection has the backup's generation, and would count as older. A node now refuses a gateway's
  writes until that gateway has reported its position, for at most 10 s after the node's start, because a cut link forwards writes but no reports.

**Cost.** One log command, about 20 bytes per restored document, and one more pass over the file.

**Still open.** A backup by an earlier release names no history, and a later one only its last 48 terms. A stale replica's state then stays.
[Backups of two generations](restore-omits-unknown-order.md) are ordered, unless their clocks contradict their generations.
Under an earlier release, a stale shard and one that was emptied and then loaded with newer texts can hold the same keys, terms and indexes, so no rule is right for both.
Comparing log indexes instead was tried, and overwrote newer documents. The expected failure is `tests/known_issues/test_restore_order.py`.
The limit of 48 terms has no such proof. The `state` section holds all terms, so a client could send them with each page; this was not attempted.

**Tests.** `tests/backup/test_newer_backup.py`, and `test_newer_backup_replaces_what_an_older_one_restored` in `tests/backup/test_outdated_state.py`.
