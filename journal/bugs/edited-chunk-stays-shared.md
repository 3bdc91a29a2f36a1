# An edited chunk stayed shared without a report

**Found by** an independent field test of commit 5f03416.

**Symptom.** The row `7` was loaded as private with `--replace-cases`. Its edited chunk `7#2` stayed shared, with exit code 0.

**Cause.** The stored state equals that of a row `7#2` in a real case `7`. One fix chose to delete it, and the next to keep it, both silently.

**Fix.** `delete_detached_chunks` deletes only a document without an explicit case, in a case that holds the row and no unrelated id.
It keeps and reports every other `ID#N` of that case that the input lacks. No rule can separate equal states, so none was tried.

**Cost:** a real row `ID#N` gives exit code 1 until its whole case is part of the input.
**Open:** beside a real case, an edited chunk stays shared until it is deleted by its id. Both are expected failures in `tests/known_issues/test_loading.py`.

**Test:** `tests/loading/test_ambiguous_input.py`.
