# An amount matched the first group of a larger one

**Found by** an independent test of the [fix for terms with amounts](term-matches-part-of-amount.md).

**Symptom.** The term `€750` matched `paid 750 120 EUR`, and `250000 EUR` matched `1 250 000 EUR`.

**Cause.** `is_separate_amount` in `phrases.c` took a spaced amount for two numbers unless its second group started with 0. Six digits
beside a currency's code were taken for an account number, which matches any consecutive groups.

**Fix.** A group is no amount by itself if only the other group has a currency: in neither reading is it a sum of money. Digits beside a
currency's code keep an account's spellings, but match no part of a text that reads as an amount. Treating them as an amount only was rejected,
because `654321 EUR` would miss `65-43-21 EUR`.

**Cost.** `€750` misses the list `750 120 EUR`, whose currency applies to both numbers.

**Test:** `test_term_matches_only_the_same_value` in `tests/terms/test_spellings.py`.
