# A restore revives the chunks of a row that was reloaded, then deleted or edited

**Found by** a tester. 4c9f90c has it too.

**Symptom.** A row of three chunks was backed up, and its shard lost. The row was loaded with one chunk, and then deleted, deleted with its new case, or put through the API.
After `backup restore`, searches returned `ID#2` and `ID#3` without a warning, in 3 of 3 runs. With the same writes after the restore they did not. This breaks B4.

**Cause.** Only the live first chunk's `chunk_count` records that the load removed the others. `_read_loaded_rows` returns only live rows, and a put stores no count,
so `reconcile_rows` keeps the backup's chunks.

**Open.** No fix was tried.

**Proposed fix.** Store the count in a restore mark, which outlasts the row.

**Expected failure.** `test_restore_skips_former_chunks_of_a_reloaded_row_after_its_delete_or_edit` in `tests/known_issues/test_writes_before_restore.py`.
