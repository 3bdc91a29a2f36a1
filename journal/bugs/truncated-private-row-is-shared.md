# An earlier version shared a row whose flag was truncated

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** A new row was `false` in one file, and a later file ended before its `true`. It was shared if the versions were in different batches, or if a column followed the flag.

**Cause.** Earlier versions kept the stored flag, which shares a new row. The truncated row then found that write unchanged, or was rejected.

**Fix.** Earlier versions follow the rule of the truncated row: private, unless stored unchanged.

**Options.** Counting the truncated flag as true, as 5f03416 did, hides unchanged rows.

**Cost:** one warning for each version.

**Test:** `tests/loading/test_ambiguous_input.py`.
