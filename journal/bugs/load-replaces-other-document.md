# A plain load deleted another document

**Found by** an independent test of the clients. With `--encoding`, `K/3` deleted `K/1`, which had the same text. A
numbered row overwrote a row of the same command.

**Cause.** Equal text counted as proof of a copy that 0.1.0 had numbered. Derived ids were compared with the site only.

**Fix.** The proof is now an unmarked document whose metadata holds the row's id under a name with a byte order mark.
The inventory knows how each id was derived, and rejects a second kind. A decimal id no longer deletes its other
spelling: it takes that stored id.

**Cost:** an index on the inventory's ids. **Test:** `tests/loading/test_row_replacement.py` and
`tests/loading/test_numbered_rows.py`.
