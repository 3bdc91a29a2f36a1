# A fragment before a number is shared

**Found by** an independent test of the [fix for rejected valid rows](valid-rows-no-longer-load.md).

**Symptom.** An unquoted private row had the lines `101,secret knows payee,no` and `250,000 moved,late,true`. The second was
rejected, but the first was shared.

**Cause.** `_is_next_id` takes any integer of the same length for the next row's id, so the first line counts as a complete
row.

**Fix.** A line does not count as the start of a row if its first delimiter may belong to prose: a space follows it, or it is a
comma between digits, and the previous row has no such number in its second column.

**Options and limits.** Requiring consecutive ids would still share the line before `102,000`, and reject long runs of valid rows
with gaps in their ids. A fragment that starts exactly like a row is the [undecidable case](broken-csv-shares-private-text.md).

**Cost:** a broken private row whose text starts with a digit also rejects the row before it. **Test:** `tests/loading/test_delimited.py`.
