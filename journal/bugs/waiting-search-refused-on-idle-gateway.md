# An idle gateway refused a search that had waited for its body or its version

**Found by** a tester of the [fixes for bursts](late-answers-in-bursts.md), which had lowered the threshold from half of the timeout to a third.

**Symptom.** A search waited 11 s of 30 s for its `min_version`, or 0.4 s of 1 s for its own body. If another user had sent one batch early in that wait, it got 429: 8 of 8 searches.

**Cause.** Once `congestion_time` had been set after a search's arrival, all time since its read counted as congestion.

**Fix.** `Query.input_wait_s` is the measured wait for the body, the token check and the model version. It is subtracted from the delay, and from the period in which congestion counts.
The tester's four searches now get 200.

**Rejected.** Starting the delay at the body's end would also drop the turns between the read and the handler, which are congestion. The former threshold would only move the bug.

**Cost.** Three more reads of the clock per search. Congestion during those waits no longer refuses a search, so it is sent with the time that remains.

**Test.** `test_wait_for_the_body_is_no_congestion` and `test_wait_for_min_version_is_no_congestion` in `tests/search/test_turns.py`, and `test_wait_for_the_body_is_reported_to_the_engine` in `tests/web/test_bursts.py`.
