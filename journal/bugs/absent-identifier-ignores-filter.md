# "No document contains the identifier" did not name the filter

**Found by** an independent test of the console in Chromium. A filter excluded all 34 holders, and the note read as if there were none.

**Cause.** The note depended on the response alone, in the console and in the command line.

**Fix.** It names the filters and phrases, and the console's also the banks that were not searched.

**Cost:** none. **Test:** `test_absent_identifier_is_qualified_by_the_filter` in `tests/console`.
