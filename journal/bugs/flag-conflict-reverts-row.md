# A flag conflict restored old text, or left a row shared

**Found by** an independent field test of commit 5f03416.

**Symptom.** A directory with a row that was private on an earlier day restored that day's text, and replaced no case.
A row that was private in `day10part1.csv` and shared in `day9part10.csv` stayed shared.

**Cause.** Both conflicts were defects of a row, which discard its text and flag, and count against all cases. Any two tokens
of equal length were also compared as text.

**Fix.** The last row is saved as private, and reported. Tokens that differ only in their numbers, and are not hexadecimal, compare
like those of unequal length. If the order stays uncertain and a version is private, the stored row becomes private.

**Options.** Saving the last row of an uncertain order could overwrite newer text, so those rows are still rejected.

**Cost:** the names select the text also in a flag conflict, so `jan` wins over `feb`, as private and with exit code 1. This is open, with an
expected failure in `tests/known_issues/test_loading.py`. Rejecting the row instead restores old text for ordinary dated names, which is more common.

**Test:** `tests/loading/test_ambiguous_input.py`.
