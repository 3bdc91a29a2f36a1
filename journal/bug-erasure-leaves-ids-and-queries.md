# Erasure leaves ids and training queries (open)

**Found by** an independent test of the known limits.

**Symptom.** After the receipt, a table file still held a deleted document's id, and the training query of an overwritten
document.

**Cause.** Tombstones, the row table and audit logs hold ids. Pairs belong to an id, so only a delete removes them.

**Fix.** None was tried. Removing pairs when a put changes the text needs a new log entry, and users would have to load them again
after each edit. Ids need new formats in all three places.

**Expected failure.** The two `test_erasure_removes_*` tests in `tests/known_issues/test_storage.py`.
