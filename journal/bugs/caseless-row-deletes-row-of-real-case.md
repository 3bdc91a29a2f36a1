# A row without a case deletes a row of a real case

**Found by** an independent test of the [fix for edited chunks](moved-row-keeps-shared-chunk.md), which caused it.

**Symptom.** Loading `INV` without a case, with `--replace-cases`, deleted the row `INV#2` of the real case `INV`.

**Cause.** `find_colliding_ids` took every `ID#N` in the case `ID` for an edited chunk, so the row joined the real case and replaced it.

**Fix.** That holds only beside a stored `ID` that may be in its own case. A loaded row `ID#N` with the case `ID` now has the `source`
of an explicit case, as `ID` had, and neither the loader nor the gateway takes it for a chunk.

**Cost:** beside a real case, an edited chunk of a row from an earlier release is kept as a document of that case.
**Test:** `tests/loading/test_case_replacement.py` and `test_case_deletion.py`.
