# Restore entries of commit 308960d did not decode

**Found by** an independent reading of the fixes to restores.

**Cause.** Log commands 32 and 43 changed the type of a field, and the mark of an assumed flag got a value. A log with a restore could
not be replayed after the upgrade.

**Fix.** Both encodings decode, and the earlier one keeps its meaning.

**Test.** `tests/backup/test_earlier_restore_entries.py`.
