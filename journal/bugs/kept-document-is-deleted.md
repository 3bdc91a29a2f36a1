# A deleted document was reported as kept

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** With a row `INV` without a case and a case `INV` in the input, the withdrawn `INV#2` was deleted and reported as not deleted, with exit code 1.

**Cause.** `delete_detached_chunks` also examined the cases that are replaced after it.

**Fix.** It skips the complete cases of the input.

**Cost:** none.

**Test:** `tests/loading/test_ambiguous_input.py`.
