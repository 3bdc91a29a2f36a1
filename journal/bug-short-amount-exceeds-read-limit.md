# A short amount exceeds the read limit (open)

**Found by** an independent test of the fix for [terms that matched a part of an amount](bug-term-matches-part-of-amount.md).

**Symptom.** With 25,000 amounts that end in `.50`, the term `$50` got 400 `limit_exceeded`. Before that fix the search succeeded,
so this is a regression.

**Cause.** The index has one key for the number 50 and the fraction 50. That fix reads each holder of the key to tell them apart.

**Fix.** None was tried: it needs new keys in the term segments. The earlier fix stays, because a refusal that names its remedies
is better than false matches.

**Expected failure.** `test_short_amount_is_found_among_many_equal_fractions` in `tests/known_issues/test_searches.py`.
