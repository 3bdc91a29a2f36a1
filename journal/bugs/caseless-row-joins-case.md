# A row without a case joined the case with its id

**Found by** an independent test of the clients, and an independent test with realistic exports. With `--chunk-size`,
row 81 was grouped with case 81, and `--replace-cases` or `delete --case` deleted one with the other.

**Cause.** The row's id was stored as its case, in the namespace of real cases.

**Fix.** That case is now `row:ID`. A text file keeps its name as its case, which is its purpose, but such a case
replaces nothing and is not replaced. A row whose case equals its id in the input is marked in `source`. A stored row
without that mark is kept and reported.

**Options and limits.** Rejecting a collision would refuse ordinary exports, and misses cases written later through the
API. Storing no case would lose grouping and the only way to delete a whole row. Rows of earlier releases stay in the
real case until they are loaded again.

**Cost:** `delete_cases` and filters need `row:ID`; `tenbridge delete --case ID` fails and says so. **Test:**
`tests/loading/test_case_replacement.py`.

The prefix was later [limited to collisions](case-deletion-misses-split-row.md).
