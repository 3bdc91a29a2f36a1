# A chunk without its marker escaped the private flag

**Found by** an independent test of the clients. After a put to `a#2`, or a load by the 0.1.0 command, a reload shared
that text or left it shared.

**Cause.** Such a document no longer belongs to its row.

**Fix.** While its text is a part of the row's, either being private makes both private. `load` rejects lines with
`is_chunk`.

**Options and limits.** Deleting it would be a guess. Keeping the marker on a put would change the API, and not help
with the old command. A chunk that was rewritten with other text stays a document of its own.

**Cost:** none. **Test:** `tests/loading/test_row_replacement.py`.
