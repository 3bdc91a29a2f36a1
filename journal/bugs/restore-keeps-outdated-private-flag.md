# A restore leaves documents needlessly private

**Found by** a tester, who compared a restored site with one that got the same writes without a loss.

**Symptom.** A put without a flag, between a loss and its restore, ends private in two cases where it would be shared without the loss. Other banks then miss the document.
1. The backup's private document was deleted with its case before the put.
2. The put inherited `true` from an older restored backup, and the newer backup, restored afterwards, has `false`.

**Cause,** from reading the code. `_restore_entries` passes every private document of the backup to `_make_private`, without asking `is_deleted_with_case`.
Nothing clears an assumed flag if the backup's document is shared.

**Open.** No fix was tried. The fault discloses nothing, and a wrong fix would share private text.

**Proposed fix.** Omit the documents of deleted cases there and in `reconcile_rows`. Clear an assumed flag only if the backup is proven newer than the flag's origin.

**Expected failures.** `test_put_after_a_case_deletion_does_not_inherit_the_private_flag` and `test_newer_backup_clears_a_private_flag_inherited_from_an_older_one`
in `tests/known_issues/test_writes_before_restore.py`.
