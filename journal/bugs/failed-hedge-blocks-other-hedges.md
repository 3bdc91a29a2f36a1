# One failed hedge kept the SDK from hedging its other searches

**Found by** the independent fault check of the new search path, before any release had the fault.

**How it showed.** A gateway was paused, and the first hedged search got 503 from the other one. The client's eight other searches then waited 5.0 s. Before 6a280ecc they took 0.08 s.

**Cause.** That commit allowed [one open hedge](../bounded-amplification.md#the-sdk) until a hedge had won. A hedge counted as open until its search ended, and after a failed hedge the search waits for the paused gateway.
A hedge of a long search would have held the others back in the same way.

**Fix.** The limit is one hedge per hedge delay, so no attempt's result or duration can prolong it. The eight searches take 0.06 to 0.12 s.

**Test.** `test_hedge_that_fails_or_hangs_holds_back_the_next_one_for_one_delay` in `tests/client/test_search_hedging.py`.
