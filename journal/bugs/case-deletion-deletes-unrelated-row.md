# A deletion of ids and their case deletes an unrelated row

**Found by** an independent test of the [refusal of ambiguous case deletions](caseless-row-joins-api-case.md).

**Symptom.** `delete note-7 --case 7` deleted the split row `7`, which had no case. A dry run counted that row instead of answering 409.

**Cause.** The ids were deleted first, so the check found the row alone in its case.

**Fix.** The gateway checks before it deletes any id, also in a dry run. The command, which sends two requests, starts with that dry run.

**Options.** Deleting the ids and then refusing the case would let a repetition delete the row.

**Still open.** After a separate deletion of `note-7`, the site holds what it held before that note existed. There `delete --case 7` is
the documented way to delete the row, so no check of the documents can tell the two apart. [Moving the row](row-move-overwrites-put.md) has failed.

**Cost:** the refused command does not delete its ids either. **Test:** `tests/loading/test_case_deletion.py`, with the expected failure
`test_deletion_of_an_emptied_case_keeps_the_row_with_its_id`.
