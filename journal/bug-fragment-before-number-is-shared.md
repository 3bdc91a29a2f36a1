# A fragment before a number is shared (open)

**Found by** an independent test of the [fix for rejected valid rows](bug-valid-rows-no-longer-load.md).

**Symptom.** An unquoted private row had the lines `101,secret knows payee,no` and `250,000 moved,late,true`. The second was
rejected, but the first was shared.

**Cause.** `_is_next_id` takes any integer of the same length for the next row's id, so the first line counts as a complete
row.

**Fix.** None was tried, for lack of time. Requiring consecutive ids would narrow it, and reject more valid rows.

**Expected failure.** `test_fragment_before_a_line_that_starts_with_a_number_is_not_shared` in
`tests/known_issues/test_loading.py`.
