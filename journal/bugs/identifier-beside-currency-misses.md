# An identifier beside a currency misses its other spellings

**Found by** an independent test of the [fix for terms with amounts](term-matches-part-of-amount.md), which caused it.

**Symptom.** The term `account 12345678 EUR` missed `account 1234 5678 EUR`, and `123 456 789 EUR` missed `123-456-789 EUR`.
With another word for `EUR`, both matched.

**Cause.** Beside a currency, `append_joined_value` in `phrases.c` read a number only as an amount.

**Fix.** A number that is an identifier as one word, or has eight digits in groups, stays an identifier beside a currency.
An independent test showed that this let `250.000.000 EUR` match `1.250.000.000 EUR` again, so a leading symbol or thousands
separators still mark an amount.

**Cost.** Like any identifier, it matches consecutive groups: `250000 EUR` matches `1 250 000 EUR`, but not `1,250,000 EUR`.

**Test:** `test_term_matches_only_the_same_value` in `tests/terms/test_spellings.py`.
