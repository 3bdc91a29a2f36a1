# A damaged private row did not hide its earlier version

**Found by** an independent field test of commit 5f03416.

**Symptom.** `p,P,zebra, closed,true` was rejected, and an earlier `p,P,zebra,false` shared the row. Earlier releases do the same.

**Cause.** An `UnreadableRow` had no id, so the first reading ignored it.

**Fix.** It has the cells that may be its id, if a cell that may be its flag is true.

**Options.** Keeping all stored private rows private after any unreadable line would ignore valid `false` flags of unrelated rows.

**Cost:** if the id follows the text, a row whose id equals a neighbouring cell becomes private too.
**Open:** a line without cells, such as malformed JSON, or with a flag in a misspelled column, hides nothing.

**Test:** `tests/loading/test_ambiguous_input.py`.
