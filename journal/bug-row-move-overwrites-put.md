# The move of a row overwrites a put (open)

**Found by** an independent test of the [fix for split rows without a case](bug-case-deletion-misses-split-row.md), which
caused it.

**Symptom.** A proxy delayed one request of a load of the case `7`, while a put of the split row `7` was acknowledged. The
row had its old text afterwards, although the input did not hold it.

**Cause.** `separate_stored_rows` reads the row and writes it back, on the sole condition that it exists.

**Fix.** None was tried, for lack of time. A put that is conditional on the revision would close the gap.

**Expected failure.** `test_move_of_a_row_keeps_a_concurrent_put` in `tests/known_issues/test_loading.py`.
