# A damaged private row did not hide its earlier version

**Found by** an independent field test of commit 5f03416.

**Symptom.** `p,P,zebra, closed,true` was rejected, and an earlier `p,P,zebra,false` shared the row. Earlier releases do the same.

**Cause.** An `UnreadableRow` had no id, so the first reading ignored it.

**Fix.** It has its id, if its flag is true and both are in the first or last column (`long-row-hides-unrelated-row.md`).

**Options.** Keeping all stored private rows private after any unreadable line would ignore valid `false` flags of unrelated rows.

**Second fix.** Malformed JSON, a misspelled flag column, a short row, a fragment, and a long row with its id or flag in an inner
column still hid nothing (independent loader test of c5aab1c). In e525c26, each such line listed every id that it may have. A version of
those ids is rejected if it would share the row: an earlier one, or a later one without a flag.

Saving those versions as private [hid unrelated rows for good](long-row-hides-unrelated-row.md). A rejection is reported, and
has no effect once the line is fixed.

**Partly undone.** An independent loader test found that this rejected valid rows: the trailer `T|3` the row 3, a line with `NaN` and
`"author": {"id": 17}` the row 17, and the second row under `id=27/` the first. One malformed line of 500,000 JSON objects took 12.2 instead of 0.7 s.
A trailer has the bytes of a short row, and malformed JSON has no reliable depth. So only a long row with a true flag, and a parsed
row with a misspelled flag column, still count. For those, the leak is worse than a reported rejection.

**Cost:** `1,200,9,other,true` under `amount,id,text,private` also rejects the row `200`. The first reading looks for misspelled flags too:
a dry run of 50,000 rows with 28 columns and no flags takes 5.9 to 6.2 s instead of 5.1 to 5.2 s.
As after any rejection, a stored shared copy stays shared.

**Still open.** Malformed JSON, short rows and fragments hide nothing again. A long row with a trailing delimiter never did:
skipping its empty last cell would take the `1` of `p,a, b,1,` under `id,text,count,private` for a flag.
A line that is truncated before its id has the same bytes for every id. The same holds for the unread input after an error
that stops the load. Either would have to reject all rows, although `load` promises to save the valid ones.
All are expected failures in `tests/known_issues/test_loading.py`.

**Test:** `tests/loading/test_private_flags.py`, over all orders of four columns, and `test_ambiguous_input.py`.
