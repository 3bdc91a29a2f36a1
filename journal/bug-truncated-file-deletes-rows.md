# A truncated file deleted rows, and its assumed flag hid others

**Found by** an independent field test of commit 5f03416.

**Symptom.** `--replace-cases` deleted the rows after a truncation at a flag, with exit code 0. Two snapshots with an empty last flag
hid an unchanged row, and a later `false` was rejected.

**Cause.** `may_be_truncated` did not block case replacement, and the first reading counted it as a true flag.

**Fix.** Such a file blocks the replacement of all cases, since cases may interleave, and is reported. A row that lacks further
columns is rejected. The assumed flag is resolved after a batch's duplicates are merged. Earlier versions get the assumed flag too (`bug-truncated-private-row-is-shared.md`):
without that, an earlier `false` would share a stored private row, which the truncated row would then find unchanged.

**Later.** This refused complete exports, so [only a short row blocks the replacement now](bug-complete-export-replaces-nothing.md).

**Test:** `tests/loading/test_ambiguous_input.py`.
