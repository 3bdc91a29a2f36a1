# The move of a row overwrites a put

**Found by** an independent test of the [fix for split rows without a case](case-deletion-misses-split-row.md), which
caused it.

**Symptom.** A proxy delayed one request of a load of the case `7`, while a put of the split row `7` was acknowledged. The
row had its old text afterwards, although the input did not hold it.

**Cause.** `separate_stored_rows` reads the row and writes it back, on the sole condition that it exists.

**Fix.** The move is removed. A row's case is decided when that row is loaded, and the gateway
[refuses the deletion](caseless-row-joins-api-case.md) that the move guarded against.

**Options.** A put that is conditional on the revision would have closed this gap, but not the three other faults of the move.

**Cost:** see that entry. **Test:** `test_load_of_a_case_does_not_write_the_row_with_its_id`.

**Elsewhere.** Hiding a detached chunk or a numbered row, marking a chunk of 0.1.0 and moving a displaced chunk had the same gap.
These writes now carry `if_revision`, so a concurrent put stops the load with 409, and a repetition completes it. **Test:** the
three `keeps_a_concurrent_put` tests in `tests/loading/test_row_replacement.py`.
