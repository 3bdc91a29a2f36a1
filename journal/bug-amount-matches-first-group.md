# An amount matches the first group of a larger one (open)

**Found by** an independent test of the [fix for terms with amounts](bug-term-matches-part-of-amount.md).

**Symptom.** The term `€750` matched `paid 750 120 EUR`, but not `paid 750,120 EUR`.

**Cause.** `is_separate_amount` in `phrases.c` takes a spaced amount for two numbers unless its second group starts with 0.

**Fix.** None was tried, for lack of time. A list such as `750 120` has the same form, so refusing it would cause misses.

**Expected failure.** `test_amount_does_not_match_the_first_group_of_a_larger_one` in `tests/known_issues/test_searches.py`.
