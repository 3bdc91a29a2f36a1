# A private row was shared when its derived id changed

**Found by** two independent tests of the clients. It moved to an empty position, or the first run overwrote its only
copy and the second shared it, or the export gained an id column. A file moved to `private=true/` left its shared copy.

**Cause.** The loader probed positions for private rows only after a difference, and decided row by row.

**Fix.** It asks the site for the private documents of the case. Rows that would overwrite content or may be private
wait in the inventory until the input ends, and a case with a rejected row overwrites nothing. A row that starts with
the same 45 characters as a missing private row of the input's cases is rejected. A moved file replaces its shared copy.

**Options and limits.** Rejecting every row without a flag in a case with private rows would refuse ordinary first
loads, depending on batch boundaries. A private row that moves from a case outside the input, or changes both its case
and its start, is a new row to the loader.

**Cost:** a lookup per batch of numbered rows, and temporary disk for changed ones. **Test:**
`tests/loading/test_numbered_rows.py`, which compares 500 generated interruptions with clean runs.

**Expected failure.** `test_private_row_that_moves_from_a_case_outside_the_input_is_not_shared` in
`tests/known_issues/test_loading.py`. No rule is right for it: the same stored data and the same input also arise when a new row
of the second case starts with the same standard sentence, and an absent flag is documented to share that row. A moved row that was
also edited has nothing in common with its stored copy.

**Failed attempt (057b895, undone).** `/v1/case-documents` listed the private documents of all cases, and a numbered row without a flag was
rejected if its first chunk and other metadata equalled one of them. An independent loader test found:

- Beside 600,000 private rows, a load of one row took 16.9 and 22.8 s instead of 0.5 and 0.7 s, 234 instead of 66 MiB, and 8 MB instead of 2 KB of audit log.
- A private `Case closed.` rejected that sentence in every other case, and with `--replace-cases` that case's corrections too.
- The row was still shared if its case column was also stored as metadata.

An index of digests in the shards would remove only the first.
