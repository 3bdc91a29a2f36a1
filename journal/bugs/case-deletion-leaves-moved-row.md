# A case deletion leaves a moved row without a message

**Found by** an independent test of the [fix for split rows without a case](case-deletion-misses-split-row.md), which
caused it.

**Symptom.** A split report had the id `C-100` and no case, and a note was loaded into the case `C-100`. `delete --case
C-100` succeeded and left the report. Without the note, it deleted the report.

**Cause.** The move to `row:C-100` is documented, but `load` does not report it, and `delete` names that case only if `C-100`
is empty.

**Fix.** No load moves a row that its input lacks. A row that is loaded beside a real case still gets `row:ID`, and
`delete --case ID` now always names a stored `row:ID`.

**Options and limits.** Deleting both would bring back the [loss of unrelated rows](caseless-row-joins-case.md). The exit
code stays 0 if the case `ID` had documents, because ordinary exports with numeric ids have such pairs.

**Cost:** one listing of the deleted cases. **Test:** `tests/loading/test_case_deletion.py`.
