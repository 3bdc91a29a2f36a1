# A flag conflict reported a shared row as private

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** `load days/ 3.csv` said that a row "is saved as private", although `3.csv` shared it afterwards.

**Cause.** The message described the final state, but is reported for one row, before later rows are saved.

**Fix.** It says only that this row does not share the id.

**Cost:** none. The exit code is still 1.

**Test:** `tests/loading/test_ambiguous_input.py`.
