# A short amount exceeded the read limit

**Found by** an independent test of the fix for [terms that matched a part of an amount](term-matches-part-of-amount.md).

**Symptom.** With 25,000 amounts that end in `.50`, the term `$50` got 400 `limit_exceeded`. Before that fix the search succeeded,
so this is a regression.

**Cause.** The index had one key for the number 50 and the fraction 50. That fix reads each holder of the key to tell them apart.

**Fix.** A number of up to three digits has another key where it is a fraction or a thousands group. An amount looks up only the plain
key, and a number without a currency both. An additional key for every separate number would also work, but would enlarge the index.

**Cost.** Term segments have version 3, so nodes build them again after the upgrade.

**Tests:** `test_short_amount_is_found_among_many_equal_fractions` in `tests/terms/test_spelling_searches.py`, and
`test_index_selects_no_group_of_a_longer_amount` in `tests/terms/test_spellings.py`.
