# A request on a half-closed connection gets no response (open)

**Found by** an independent test of the known limits.

**Symptom.** None of 20 puts that were followed by `shutdown(SHUT_WR)` got a response, and only some were saved.

**Cause.** The server cancels a handler at the end of its connection's input.

**Fix.** None was tried. The server sees the same end of input when a client disconnects, so answering would also keep abandoned
requests running.

**Expected failure.** `test_put_is_answered_after_a_half_close` in `tests/known_issues/test_http.py`.
