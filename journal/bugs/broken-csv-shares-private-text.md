# Fragments of a broken private CSV row were shared

**Found by** an independent test of the known limits, and an independent test of the clients. Lines of a row with
unquoted line breaks passed as rows. Rows after an undetected second header lost their flag. Text below an unnamed
column was dropped, and `\n` joined the next name.

**Cause.** Only the nearest possible start was rejected, and only for a short last line.

**Fix.** All lines since the previous private row are rejected. A line that starts like prose continues an adjacent
private row. Two known column names make a header. The other two inputs are rejected.

**Options and limits.** **Still open:** `n1,text,` followed by `n7,late,true` is, byte for byte, also a valid export of
two rows. Rejecting every empty flag would break documented use and still miss `no`. Rejecting everything between a
private row and a short line refused valid rows before a trailer, which a respelled sample showed.

**Cost:** one broken row can reject up to 65,536 characters of valid rows. **Test:** `tests/loading/test_delimited.py`,
with an expected failure.
