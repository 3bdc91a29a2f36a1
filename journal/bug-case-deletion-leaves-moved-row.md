# A case deletion leaves a moved row without a message (open)

**Found by** an independent test of the [fix for split rows without a case](bug-case-deletion-misses-split-row.md), which
caused it.

**Symptom.** A split report had the id `C-100` and no case, and a note was loaded into the case `C-100`. `delete --case
C-100` succeeded and left the report. Without the note, it deleted the report.

**Cause.** The move to `row:C-100` is documented, but `load` does not report it, and `delete` names that case only if `C-100`
is empty.

**Fix.** None was tried, for lack of time. `delete` could always name a stored `row:ID`.

**Expected failure.** `test_case_deletion_deletes_or_names_a_moved_row` in `tests/known_issues/test_loading.py`.
