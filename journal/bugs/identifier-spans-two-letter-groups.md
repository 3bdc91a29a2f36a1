# A search missed its own text where two groups of letters meet

**Found by** a random test that searched 40,000 generated texts for themselves. Three failed, such as `0361 0044-USD acct-473`.

**Cause.** A query joined all groups into one identifier. A document's run ends at a space between two groups of letters, so it had no such key.

**Fix.** `find_parts_stop` ends a query's run at the same place. It costs nothing.

**Test:** `test_query_finds_an_identifier_beside_other_text` in `tests/terms/test_spellings.py`.
