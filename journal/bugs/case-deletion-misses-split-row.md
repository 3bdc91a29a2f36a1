# A case deletion missed a split row without a case

**Found by** an independent test of the loader's fixes. After a reload, `delete_cases(["a"])` left the row `a`, and
`--replace-cases` left its edited chunk shared.

**Cause.** Every such row had moved to the case `row:ID`, and these cases were not replaced.

**Fix.** The own case is `ID` again, and `row:ID` only if the input or the site has a real case `ID`. The row's `source`
marks it, so a later load of that real case moves it. `--replace-cases` deletes an edited `ID#N` in a loaded row's own
case. Typed formats keep the padding of a case.

**Options and limits.** Undoing the prefix would bring back the deletion of unrelated rows. The tester's script also
expects `delete --case row:b` to delete the case `b`. That would be a guess, so the command fails and names `b`, and the
script stops there. A real case that is written through the API moves no row. The move is conditional only on existence,
so another command's write to that row between its read and its put is overwritten.

**Cost:** a case listing per batch with such rows, and a read by id per 2,000 cases at the end of a load; not timed.
**Test:** `tests/loading/test_case_replacement.py`.

The move of stored rows was later [removed](row-move-overwrites-put.md).
