# A restore keeps outdated documents without counting them

**Found by** an independent test of restores.

**Symptom.** In three cases, `backup restore` kept an outdated text or flag, and printed no "unknown order".

**Cause.** Each case has its own.

| The site's state | Cause |
|---|---|
| Saved by an earlier release | `_restore_entries` filters with `if origin`, which drops origin 0 as well as None. |
| From an older backup, in a shard that was emptied before the upgrade | The shard keeps generation 0, so `_is_up_to_date` holds for every backup of that generation. |
| From a later backup of a stale shard | A restore gives each document the backup's position, not its stored origin, so it counts as newer. |

**Still open.** No fix was tried. The first case needs `origin is not None`. The others change what a log entry does.

**Expected failure.** `test_document_of_an_earlier_release_is_counted_as_unordered` and
`test_outdated_state_of_another_backup_is_replaced_or_reported` in
`tests/known_issues/test_restore_order.py`. They show the causes, without an upgrade.
