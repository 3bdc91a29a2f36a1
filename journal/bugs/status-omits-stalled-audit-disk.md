# Status named a stalled audit disk only after 30 s

**Found by** an independent tester, as a lead.

**Symptom.** While an audit fsync hung, reads of documents waited, but `healthy` stayed true for 30 s.

**Cause.** Status reported only the state in which the process refuses requests.

**Fix.** A write that has taken 5 s sets the new figure `audit_stalled`, which status names. It lasts for 6 s after that write, so it does
not alternate during a series of such writes. Refusing requests after 5 s was rejected: searches and writes can continue until 30 s.

**Cost.** One more metric.

**Test.** `test_status_names_a_stalled_disk_while_searches_continue` in `tests/audit/test_slow_disk.py`.
