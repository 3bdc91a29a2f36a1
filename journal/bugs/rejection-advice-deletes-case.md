# A rejection's advice deleted a case's rows

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** `--replace-cases` advised adding the kept `INV#2` to the input. Doing so deleted the other rows of the case `INV`.

**Cause.** One row in the input makes its case a replaced case.

**Fix.** The advice is removed from the message, the manual and the changelog.

**Cost:** none.

**Test:** `tests/loading/test_ambiguous_input.py`.
