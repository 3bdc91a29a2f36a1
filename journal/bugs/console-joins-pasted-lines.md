# The console joined pasted lines

**Found by** an independent test of the console in Chromium. Two account numbers on two lines became one identifier, with a green "No match".

**Cause.** An `input` element turns line breaks into spaces.

**Fix.** The query and the filter values are text areas in which Enter submits. Replacing line breaks with commas would have split a wrapped number.

**Cost:** none. **Test:** `test_console_keeps_the_line_breaks_of_a_pasted_list` in `tests/console`.
