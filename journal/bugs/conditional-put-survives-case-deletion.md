# A put with `if_exists` survived an overlapping case deletion

**Found by** reading the code, and reproduced with a client that edits one document while its case of 5,000 is deleted.

**Symptom.** Both requests succeeded and the document stayed. In either order of the two it would be gone.

**Cause.** The log named the selected rows, and an overwritten row counted as deleted before its put. A put that requires the document cannot come second.

**Fix.** Each slice names its cases, and the state machine also deletes an overwritten document that is still in one of them. The leader
repeats the slice for documents that have moved to another case of the request. Repeating alone need not end while clients keep overwriting.

**Cost.** An unconditional overwrite that overlaps the deletion is deleted more often, which was always allowed.

**Test.** `tests/process/test_overlapping_case_deletion.py`.
