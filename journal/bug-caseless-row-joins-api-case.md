# A row without a case joins a case from the API (open)

**Found by** an independent test of the [fix for split rows without a case](bug-case-deletion-misses-split-row.md).

**Symptom.** The split row `7` had no case, and a put added a note to the case `7`. Deleting that case deleted the row too.

**Cause.** The row's own case is `7` again, and only a load of the real case moves it.

**Fix.** None was tried, for lack of time. Prefixing every own case avoided this, but made deletions miss.

**Expected failure.** `test_row_without_a_case_stays_out_of_a_case_that_is_put` in `tests/known_issues/test_loading.py`.
