# An order conflict left a row with a padded id shared

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** The JSON id `"a   "` was private in one of two files of uncertain order, and its stored copy stayed shared.

**Cause.** `hide_stored_rows` received the normalized id, under which the row is not stored.

**Fix.** It takes the id as written if that is stored, and otherwise the parsed id.

**Cost:** one more read for each batch of such rows.

**Test:** `tests/loading/test_ambiguous_input.py`.
