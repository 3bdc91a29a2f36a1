# A case deletion deleted a document twice

**Found by** an independent test of the [fix for conditional puts](conditional-put-survives-case-deletion.md), which caused it.

**Symptom.** With a follower down, a client saw 404 during a case deletion and put the id again. The same deletion removed that put.

**Cause.** After waiting for the followers, the leader looked up every id again, and took a new document for one that had changed its case.

**Fix.** The log entry's result names the ids that it left, and only those are looked up again. It costs nothing.

**Test:** `test_put_after_the_visible_effect_of_a_case_deletion_stays` in `tests/process/test_overlapping_case_deletion.py`.
