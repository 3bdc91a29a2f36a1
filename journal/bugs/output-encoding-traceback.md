# Commands crashed outside a UTF-8 locale

**Found by** an independent test with realistic exports. `search` and `get` ended in `UnicodeEncodeError` for a character that
the output's encoding lacks.

**Cause.** Python's stdout has the strict error handler. **Fix.** The command line sets `backslashreplace`, as stderr has.
Those escapes are not JSON, so `--json` always writes UTF-8.

**Cost:** none. **Test:** `test_character_that_the_output_encoding_lacks_is_escaped` in `tests/cli/test_commands.py`.
