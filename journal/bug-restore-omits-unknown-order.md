# A restore keeps outdated documents without counting them

**Found by** an independent test of restores.

**Symptom.** In three cases, `backup restore` kept an outdated text or flag, and printed no "unknown order".

**Cause.** Each case has its own.

| The site's state | Cause |
|---|---|
| Saved by an earlier release | `_restore_entries` filters with `if origin`, which drops origin 0 as well as None. |
| From an older backup, in a shard that was emptied before the upgrade | The shard keeps generation 0, so `_is_up_to_date` holds for every backup of that generation. |
| From a later backup of a stale shard | A restore gives each document the backup's position, not its stored origin, so it counts as newer. |

**Fix.** The count includes origin 0. State from a backup of the same generation is always compared by position, also if that generation is the shard's.

**Cost.** After a loss, the count also includes an earlier release's documents that equal the backup's.

**Tests.** `test_document_of_an_earlier_release_is_counted_as_unordered` and
`test_backup_of_the_current_generation_supersedes_only_an_older_one_of_it` in `tests/backup/test_restore_order.py`.

**Still open.** The third case needs each document's origin in the backup, which was not tried. The expected failure is
`test_stale_state_of_a_later_backup_is_replaced_or_reported` in `tests/known_issues/test_restore_order.py`. It shows the cause, without processes.
