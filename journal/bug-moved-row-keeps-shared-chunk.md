# A moved row keeps a shared chunk (open)

**Found by** an independent test of the [fix for split rows without a case](bug-case-deletion-misses-split-row.md), which
caused it.

**Symptom.** The chunk `9#2` was edited by a put, and a load of the real case `9` moved its row to `row:9`. The row was then
loaded as private with `--replace-cases`, and its case was deleted. Another bank still found `9#2`.

**Cause.** `separate_stored_rows` moves only marked chunks, and `delete_detached_chunks` looks only in the case that holds
the row's first chunk.

**Fix.** None was tried, for lack of time. The edited chunks could move with the row.

**Expected failure.** `test_edited_chunk_of_a_moved_row_is_replaced` in `tests/known_issues/test_loading.py`.
