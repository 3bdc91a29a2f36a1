# A grouped hit loses its text (open)

**Found by** an independent test of the [fix for false size errors](bug-false-size-errors.md), which caused it.

**Symptom.** A search with `group_by` and an account number had 18 identifier hits of 240 KiB. One came back with an empty text
and no metadata but its `case_id`.

**Cause.** A node reduces a case's further hits in one list to stubs. If the other list needs such a document but has no room for
it, the gateway returns the stub instead of repeating the query.

**Fix.** None was tried, for lack of time. A mark on the stub would let the gateway repeat the query.

**Expected failure.** `test_grouped_identifier_hits_have_their_text` in `tests/known_issues/test_searches.py`.
