# A blocked search kept the previous answer

**Found by** an independent test of the console in Chromium. An empty filter row blocked the submission, and the green "No match" stayed under a new number.

**Cause.** The browser's validation fires no submit event, and only that cleared the answer.

**Fix.** The `invalid` event clears it too, and discards a search in flight.

**Cost:** none. **Test:** `test_blocked_search_leaves_no_earlier_answer` in `tests/console`.
