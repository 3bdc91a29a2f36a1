# A request on a half-closed connection gets no response (open)

**Found by** an independent test of the known limits.

**Symptom.** None of 20 puts that were followed by `shutdown(SHUT_WR)` got a response, and only some were saved.

**Cause.** The server cancels a handler at the end of its connection's input.

**Fix.** None. Returning true from `eof_received` was tried with a minimal server. The TLS layers of uvloop and of asyncio both close
the connection anyway ("has no effect when using ssl"): the client got no byte, and got the reply without the half-close. Another
TLS layer would not be enough. A client's `close` sends the same FIN as its `shutdown`, so abandoned searches and loads would
keep running, and the rest of an abandoned load could overwrite later writes. No acknowledged write is lost.

**Expected failure.** `test_put_is_answered_after_a_half_close` in `tests/known_issues/test_http.py`.
