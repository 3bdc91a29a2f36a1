# An idle site refuses a client's next batch (open)

**Found by** an independent test of the fixes for overload, which caused it.

**Symptom.** The only client sent batches of 64 phrase searches over 60,000 documents, 0.5 s apart. 459 to 558 of 768 searches got
`overloaded`; before those fixes, or 2 s apart, none did. 10 to 30 of the first batch got `insufficient_coverage` at either
interval.

**Cause.** By reading: a batch's own searches count as a standing queue, and the lowered limit outlasts the idle time.

**Fix.** None was tried, for lack of time. The gateway could lift the limit once nothing is in flight.

**Expected failure.** `test_consecutive_batches_of_one_client_are_not_refused_as_overload` in
`tests/known_issues/test_searches.py`.
