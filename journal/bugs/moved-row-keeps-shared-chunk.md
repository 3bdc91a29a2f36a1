# A moved row keeps a shared chunk

**Found by** an independent test of the [fix for split rows without a case](case-deletion-misses-split-row.md), which
caused it.

**Symptom.** The chunk `9#2` was edited by a put, and a load of the real case `9` moved its row to `row:9`. The row was then
loaded as private with `--replace-cases`, and its case was deleted. Another bank still found `9#2`.

**Cause.** `separate_stored_rows` moves only marked chunks, and `delete_detached_chunks` looks only in the case that holds
the row's first chunk.

**Fix.** The [move is removed](row-move-overwrites-put.md). A reload of the row had the same effect, so a row now stays in
the case `ID` while that holds an `ID#N` without the chunk marker. `--replace-cases` and case deletions then reach both.

**Options.** Moving the edited chunk too would rewrite a document that the input lacks, and that may be a row of the real case.

**Cost:** such a row shares its case with the real one until `--replace-cases` has deleted the chunk and the row is loaded again.
**Test:** `test_edited_chunk_beside_a_real_case_is_kept_and_reported`. Since a [later fix](edited-chunk-stays-shared.md),
`--replace-cases` names that document instead of deleting it.
