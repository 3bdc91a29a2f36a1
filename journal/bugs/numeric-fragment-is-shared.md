# A fragment that starts with an integer was shared

**Found by** an independent test of the loader's fixes. With the flag before the text and integer ids, the middle line
`12,no,...` of a broken private row was saved.

**Cause.** Lines numbered like the private row were spared in case the short line was a trailer, and all integers are
alike.

**Fix.** Integers are spared only before a row count such as `(2 rows)`.

**Options and limits.** Taking any last line for a trailer would leak a broken last row.

**Cost:** with integer ids, any other short line rejects the rows since the last private one, within 65,536 characters.
**Test:** `tests/loading/test_delimited.py`.
