# A damaged private row did not hide its earlier version

**Found by** an independent field test of commit 5f03416.

**Symptom.** `p,P,zebra, closed,true` was rejected, and an earlier `p,P,zebra,false` shared the row. Earlier releases do the same.

**Cause.** An `UnreadableRow` had no id, so the first reading ignored it.

**Fix.** It has its id, if its flag is true and both are in the first or last column (`bug-long-row-hides-unrelated-row.md`).

**Options.** Keeping all stored private rows private after any unreadable line would ignore valid `false` flags of unrelated rows.

**Open:** a line without cells, such as malformed JSON, or with a flag in a misspelled column, hides nothing. Nor does a CSV row with
an unquoted line break, one that ends before its flag, or a long one with its id or flag in an inner column (independent loader test
of c5aab1c). Expected failures are in `tests/known_issues/test_loading.py`.

**Test:** `tests/loading/test_ambiguous_input.py`.
