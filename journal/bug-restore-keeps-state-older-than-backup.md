# Open: `backup restore` keeps state that is older than the backup

**Found by** an independent test of the operator's tools.

**How it shows.** A shard continues from a stale replica after `--accept-data-loss`, or an older backup is restored before the newest.
The restore exits with 0, and the edits, deletes and private flags that the newest backup holds are missing.

**Cause.** `is_restorable` skips every id that the shard knows, and `restore_references` stores a tombstone without removing the live
row. Both assume that the shard's state of an id is newer than the backup's.

**Options, none implemented for lack of time.**

- Overwriting always would undo the writes between the loss and the restore, which are promised to win.
- Refusing a backup that is ahead of the shard's position at the loss would also withhold the missing documents, and the shard would still hold the stale ones.
- A complete fix stores the origin of each row and tombstone: survived the loss at a position, restored from a backup's position, or
  written since. Each restore frame must then carry the backup's position, which now follows the documents, and positions must
  be comparable across shard counts.

**Test.** `test_newer_backup_replaces_what_an_older_one_restored` in `tests/backup/test_outdated_state.py`, an expected failure. It covers the older backup only.
