# A private row was shared when its derived id changed

**Found by** two independent tests of the clients. It moved to an empty position, or the first run overwrote its only
copy and the second shared it, or the export gained an id column. A file moved to `private=true/` left its shared copy.

**Cause.** The loader probed positions for private rows only after a difference, and decided row by row.

**Fix.** It asks the site for the private documents of the case. Rows that would overwrite content or may be private
wait in the inventory until the input ends, and a case with a rejected row overwrites nothing. A row that starts with
the same 45 characters as a missing private row of the input's cases is rejected. A moved file replaces its shared copy.

**Options and limits.** Rejecting every row without a flag in a case with private rows would refuse ordinary first
loads, depending on batch boundaries. A private row that changes both its case and its start is a new row to the loader.

**Cost:** a lookup per batch of numbered rows, and temporary disk for changed ones. **Test:**
`tests/loading/test_numbered_rows.py`, which compares 500 generated interruptions with clean runs.

**Second fix.** A row that moved from a case outside the input was still shared. `/v1/case-documents` now lists the private documents of
all cases. A numbered row without a flag is rejected if its first chunk and its other metadata equal those of a private numbered row.
Comparing only 45 characters, or only the text, would let a standard sentence in one private row reject rows of every other case.

**Cost:** a load with a new or changed numbered row without a flag reads all private numbered rows once, and holds the ids of all private documents in memory.
Beside 50,000 such rows of 350 characters on 2 shards, a load of one row took 2.1 and 2.2 s instead of 0.7 s.

**Still open.** A moved row that was also edited, or is split at another size, is not found. The stored data and the input of an edited one
also arise from a new row of the second case, which an absent flag is documented to share.
See `test_edited_private_row_that_moves_from_a_case_outside_the_input_is_not_shared` in `tests/known_issues/test_loading.py`.
