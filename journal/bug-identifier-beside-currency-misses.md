# An identifier beside a currency misses its other spellings (open)

**Found by** an independent test of the [fix for terms with amounts](bug-term-matches-part-of-amount.md), which caused it.

**Symptom.** The term `account 12345678 EUR` missed `account 1234 5678 EUR`, and `123 456 789 EUR` missed `123-456-789 EUR`.
With another word for `EUR`, both matched.

**Cause.** Beside a currency, `append_joined_value` in `phrases.c` reads a number only as an amount.

**Fix.** None was tried, for lack of time. The identifier could stay as a further reading.

**Expected failure.** `test_identifier_beside_a_currency_matches_its_other_spellings` in
`tests/known_issues/test_searches.py`.
