# A rejected long row made a valid row private

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** Under `text,case_id,id,private`, the line `paid, late,7,9,true` made the row `7` private, without a report.

**Cause.** Every cell that might be the id or the flag counted as such.

**Fix.** Of a long row, only the first and the last column are read, because no delimiter shifts them.

**Options.** Assuming that the text holds the surplus delimiters misreads an amount such as `1,200`. Reading no cell would bring back
the leak for the common layout `id,text,private`.

**Cost:** with the id or flag in an inner column, `damaged-private-row-is-shared.md` needed a second fix.

**Test:** `tests/loading/test_ambiguous_input.py`.
