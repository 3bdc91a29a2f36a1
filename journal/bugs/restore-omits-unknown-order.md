# A restore kept outdated documents without counting them

**Found by** an independent test of restores.

**Symptom.** In three cases, `backup restore` kept an outdated text or flag, and printed no "unknown order".

**Cause.** Each case has its own.

| The site's state | Cause |
|---|---|
| Saved by an earlier release | `_restore_entries` filters with `if origin`, which drops origin 0 as well as None. |
| From an older backup, in a shard that was emptied before the upgrade | The shard keeps generation 0, so `_is_up_to_date` holds for every backup of that generation. |
| From a later backup of a stale shard | A restore gives each document the backup's position, not its stored origin, so it counts as newer. |

**Fix.** The count includes origin 0. State from a backup of the same generation is always compared by position, also if that generation is the shard's.

Documents that equal the backup's are not counted.

**Tests.** `test_document_of_an_earlier_release_is_counted_as_unordered` and
`test_backup_of_the_current_generation_supersedes_only_an_older_one_of_it` in `tests/backup/test_restore_order.py`.

## The backup of a stale shard

**Options.** Counting all state of a later generation as unordered would report the case, but keep the stale documents. The origins are in a backup's
`state` section, but that follows the documents, and the SDK of 4c9f90c drops new fields of a document page.

**Fix.** An export appends each document's origin to its key; a tombstone's value already is its origin. The gateway restores a page in groups of equal origin.
A restored state keeps the term of its write and the backup that had supplied it, and the shard stores each restored backup's term history.
Two backups on both sides of a loss now merge in either order.

One trap: a backup also holds the tombstone of a document that was saved again, so a rule must not favour a tombstone over its later document.
A symmetric comparison of two histories would have done that, so only an earlier backup replaces a shared write.

**Cost.** About 9 bytes per document in a backup, or up to 50 for a restored one, and one more lookup. A page needs a log entry for each of its origins.

**Tests.** `tests/backup/test_restore_origins.py`.

## Open: deletes

A tombstone of unknown order leaves its document without being counted, so a restore that omits only deletes prints no warning.
`_restore_tombstones` could count the ids that stay live and unordered; this was not attempted. That would also count documents that were saved again.
The expected failure is `test_delete_of_unknown_order_is_counted` in `tests/backup/test_restore_origins.py`.
