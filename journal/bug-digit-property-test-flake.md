# A property test of identifiers failed now and then

**Found by** a developer's test run, which drew the query `001 10000 00000` and the text `101 100 000 0000`.

**Cause.** The test expected numbers that differ in one digit never to match, but [the manual](../docs/filters.md#identifiers) has two readings
that omit digits. A query's `00` and country code stand for the trunk prefix, and four groups that pass the Luhn check count alone. The test was wrong.
The cases are rare: 20,000 further examples drew neither.

**Fix.** The test changes no digit that such a reading omits. Excluding only pairs in which the query alone starts with `00` was not enough:
170 of 400,000 random pairs with many zeros still matched. The fix has no cost.

**Test.** `test_numbers_that_differ_in_one_digit_do_not_match` in `tests/terms/test_text_properties.py`.
