# A second header with a long column name is loaded as a row

**Found by** an independent test of the [fix for rows that resemble headers](valid-rows-no-longer-load.md), which caused it.

**Symptom.** `id,Customer was contacted by phone,text` became the row `id`. The rows below it got the wrong text, and lost their flag.

**Cause.** Five words in the text's position counted as proof of a row. Columns named `2024` or `No` passed the other two proofs.

**Fix.** The word count is removed. A flag or an integer id counts only if neither the id nor the text is a column's name.

**Options.** Excepting only permutations of the first header would still miss a second header with a new long name.

**Cost:** `n,The customer asked for a call,,Text,Private` stops the load again, and is an expected failure.
**Test:** `test_reordered_second_header_is_refused`, over all permutations.
