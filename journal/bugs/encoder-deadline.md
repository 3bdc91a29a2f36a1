# Query encoding ignored the deadline

Found by the independent test of the libraries.

**Symptom.** With a frozen backbone, answers took up to 9 s at a timeout of 1 s, and a paused encoder delayed a token revocation by 3.6 s.

**Cause.** Encoding ran in the default thread pool, without a deadline, and admission did not see its queue.

**Fix.** It uses the executor of scans, which moved to `tenbridge/executor.py`, with turns per user, a deadline and calls of at most 2,048 characters.
Two attempts refused a search only after its wait, of 25% or 70% of the timeout. They left 427 of 4,569 and 547 of 4,065 answers later than 2 s.
Now a user with a backlog is refused at once.

**Result.** The large batch and the paused encoder end within 1.0 s, and the revocation is not delayed. At 1.5 times the capacity, four of five runs had no
answer after 2 s (maxima of 0.6 to 1.8 s) and answered the whole capacity. In the other run, 4,140 of 4,428 took longer, up to 9.9 s. The control passes.

**Cost and limits.** Partly fixed. The probable cause of that run is a client that opens a connection for each waiting search. In a separate measurement, a new TLS
connection cost the client 5 ms and the gateway 4 ms, so neither can follow 450 per second. A large batch gets 429 for the searches that do not fit.

**Test.** `tests/search/test_overload.py`.

**Expected failure.** The case `new_connections` of `test_burst_is_answered_or_refused_within_its_timeout` in
`tests/known_issues/test_http.py`. It uses the default encoder, and its latency includes the client's side of each handshake.
