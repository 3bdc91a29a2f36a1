# A failed withdrawal looked like a success

**Found by** an independent test of the console in Chromium. Escape closed the dialog while its call ran, and the call's error was never shown.

**Cause.** A form wrote its error into itself, also after it had left the page.

**Fix.** Such an error opens a dialog of its own. Blocking Escape was rejected, because the Back button removes the dialog too.

**Cost:** none. **Test:** `test_failure_is_shown_after_its_dialog_was_closed` in `tests/console`.
