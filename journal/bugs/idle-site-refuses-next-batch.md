# An idle site refused a client's next batch

Found by an independent test of the fixes for overload, which caused it.

**Symptom.** The only client sent batches of 64 phrase searches over 60,000 documents, 0.5 s apart. 459 to 558 of 768 searches got
`overloaded`, and 10 to 30 of the first batch got `insufficient_coverage`.

**Cause.** A batch's own searches counted as a standing queue, and the lowered limit outlasted the idle time. A node also refused
scans in favour of others of the same burst.

**Fix.** The gateway ignores the queueing delay while all queries in flight arrived within one target delay, and lifts the limit after
an idle interval. A node refuses a scan only for scans that were overdue when it arrived.
A first attempt forgot the queue whenever nothing was in flight. Under sustained overload, 28% of the searches then got 503, so it was dropped.

**Result.** All 768 searches are answered. At three times the capacity, three runs answered 8.3, 12.0 and 13.0 searches per second, with 4%, 21% and 0%
of 503. The second misses that reproduction's limit of 20%. Runs before this change had 3% to 6%; whether the change or the machine's load caused the difference is not known.

**Cost.** A client whose requests never overlap gets no 429 from this limit, even at an overloaded site. A single batch above the capacity gets 503.

**Test.** `test_consecutive_batches_of_one_client_are_admitted`, `test_limit_is_lifted_after_an_idle_interval` and
`test_node_finishes_a_burst_that_fits_in_its_timeout` in `tests/search/test_overload.py`.
