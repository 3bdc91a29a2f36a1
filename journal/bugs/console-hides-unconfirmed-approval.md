# An approval without a response stayed "pending"

**Found by** an independent test of the console in Chromium. The text was released, but the list said pending, and a later decision only that it "changed nothing".

**Cause.** The list was reloaded only after a success or a conflict.

**Fix.** Every failure but a refusal of the input reloads the list, at once and when the dialog closes. The messages say that the decision may have taken effect, or that content is released.

**Cost:** none. **Test:** `test_approval_without_a_response_is_not_shown_as_pending` in `tests/console`.
