# The console changed metadata values

**Found by** an independent test of the console in Chromium. Nested long integers were quoted, a 400-digit one was `null`, and spaces collapsed, so a filter on the shown value found nothing.

**Cause.** Large integers were kept as strings, and only if they were finite as doubles. The style collapsed whitespace, and the filter trimmed its value.

**Fix.** They are kept as raw JSON, whitespace is shown, and a filter also matches its untrimmed value.

**Cost:** none. **Test:** `test_metadata_is_shown_and_filtered_as_stored` in `tests/console`.
