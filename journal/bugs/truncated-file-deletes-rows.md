# A truncated file deleted rows, and its assumed flag hid others

**Found by** an independent field test of commit 5f03416.

**Symptom.** `--replace-cases` deleted the rows after a truncation at a flag, with exit code 0. Two snapshots with an empty last flag
hid an unchanged row, and a later `false` was rejected.

**Cause.** `may_be_truncated` did not block case replacement, and the first reading counted it as a true flag.

**Fix.** Such a file blocks the replacement of all cases, since cases may interleave, and is reported. A row that lacks further
columns is rejected. The assumed flag is resolved after a batch's duplicates are merged. Earlier versions get the assumed flag too (`truncated-private-row-is-shared.md`):
without that, an earlier `false` would share a stored private row, which the truncated row would then find unchanged.

**Cost:** `--replace-cases` needs the final line break after an empty flag.
**Open:** versions in different batches are saved in turn, so the assumed flag can hide a row whose last version is unchanged.

**Test:** `tests/loading/test_ambiguous_input.py`.

**Failed attempt for the open part (e525c26, undone).** A version with an assumed flag waited for the next version of its row. The merge then
passed the assumed flag on, so an unchanged last row made its update 2,100 rows later private (independent loader test, 2 of 2 runs).
