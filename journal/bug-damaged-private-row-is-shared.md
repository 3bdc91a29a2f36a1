# A damaged private row did not hide its earlier version

**Found by** an independent field test of commit 5f03416.

**Symptom.** `p,P,zebra, closed,true` was rejected, and an earlier `p,P,zebra,false` shared the row. Earlier releases do the same.

**Cause.** An `UnreadableRow` had no id, so the first reading ignored it.

**Fix.** It has its id, if its flag is true and both are in the first or last column (`bug-long-row-hides-unrelated-row.md`).

**Options.** Keeping all stored private rows private after any unreadable line would ignore valid `false` flags of unrelated rows.

**Second fix.** Malformed JSON, a misspelled flag column, a short row, a fragment, and a long row with its id or flag in an inner
column still hid nothing (independent loader test of c5aab1c). Each such line now lists every id that it may have. A version of
those ids is rejected if it would share the row: an earlier one, or a later one without a flag.

Saving those versions as private [hid unrelated rows for good](bug-long-row-hides-unrelated-row.md). A rejection is reported, and
has no effect once the line is fixed.

**Cost:** `1,200,9,other,true` under `amount,id,text,private` also rejects the row `200`. The first reading looks for misspelled flags too.
As after any rejection, a stored shared copy stays shared.

**Still open.** A line that is truncated before its id has the same bytes for every id. The same holds for the unread input after an error
that stops the load. Either would have to reject all rows, although `load` promises to save the valid ones.
Both are expected failures in `tests/known_issues/test_loading.py`.

**Test:** `tests/loading/test_private_flags.py`, over all orders of four columns, and `test_ambiguous_input.py`.
