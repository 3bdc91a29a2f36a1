# A trailer whose row count reads as a flag rejects a valid row (open)

**Found by** an independent test of the loader, which showed that the trailer `T|3` rejected the row 3.
This case remained after [that rule was undone](damaged-private-row-is-shared.md).

**Symptom.** Under `type|id|text|private`, the row `D|a|valid|false` is rejected if the trailer `T|1` follows it. The rejection is reported.

**Cause.** The short line ends in `1`, which is a true flag. `_TrailingFlagFinder` in `loading/fragments.py` takes it for the end of a
[private row with unquoted line breaks](broken-csv-shares-private-text.md), and rejects the lines that may belong to that row.

**Why it is open.** No fix was attempted. The two lines are, byte for byte, also the private row `a` whose text is `valid|false`, a line break and `T`.
Taking the last line for a trailer would share the start of that text. A leak cannot be undone, whereas the rejected row loads once the trailer is removed.

**Test.** `test_trailer_with_a_row_count_of_one_rejects_no_valid_row` in `tests/known_issues/test_loading.py`, an expected failure.
