# A complete export without a final line break replaced nothing

**Found by** an independent loader test of commit c5aab1c. The [fix for truncated files](bug-truncated-file-deletes-rows.md) caused it.

**Symptom.** A CSV file ended in `L,last,`. `--replace-cases` deleted nothing, rejected the changed rows, and exited with 1.
With an earlier version of that row in another batch, the unchanged row became private.

**Cause.** A valid last record of RFC 4180 counted as evidence of missing rows. Each batch compared its version with the stored row,
which the previous batch had changed.

**Fix.** The check is removed: only a row that lacks columns blocks the replacement. A version with an assumed flag waits for the
next version of its row, so only the last one is compared.

**Options.** Removing the assumed flag too gives exactly the result of a file with the line break, but shares a private row
whose file is truncated before `true`. Trusting the empty flag if another row has one is a guess, and fails for exports that write only `true`.

**Still open, with proof.** `a,K,first,` is, byte for byte, a complete export and a truncation of `a,K,first,true` and further rows.
The first needs `a` shared and the case replaced, the second neither. A leak cannot be undone, so a new or changed `a` stays private,
with a warning. Loading the whole export undoes the deletion, which a truncation at any line end causes as well.

**Test:** `tests/loading/test_ambiguous_input.py`, and an expected failure for each side in `tests/known_issues/test_loading.py`.
