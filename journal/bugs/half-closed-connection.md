# A request on a half-closed connection gets no response (open)

**Found by** an independent test of the known limits.

**Symptom.** None of 20 puts that were followed by `shutdown(SHUT_WR)` got a response, and only some were saved.

**Cause.** The server cancels a handler at the end of its connection's input.

**Fix.** None. Returning true from `eof_received` was tried with a minimal server. The TLS layers of uvloop and of asyncio both close
the connection anyway ("has no effect when using ssl"): the client got no byte, and got the reply without the half-close. Another
TLS layer would not be enough. A client's `close` sends the same FIN as its `shutdown`, so abandoned searches and loads would
keep running, and the rest of an abandoned load could overwrite later writes. No acknowledged write is lost.

**Second attempt.** A prototype on `TlsSession` kept the connection open, and sent the response's first encrypted byte at once. A closed
socket answers that with RST. Both kinds of half-closing client got their response, but the server saw this within 2 s:

| Client | Waits for the response | `close_notify` | FIN | RST |
|---|---|---|---|---|
| `close` | No | No | Yes | Yes |
| `close` behind a TCP proxy | No | No | Yes | No |
| `shutdown(SHUT_WR)` | Yes | No | Yes | No |
| asyncio's `writer.close()` | No | Yes | No | No |
| TLS half-close | Yes | Yes | No | No |

Each half-close equals a way of abandoning a request. Further probe bytes were not tried; they could reveal a proxied `close`, but only round
trips later. A cancelled load must stop, so the prototype was not adopted.

**Expected failure.** `test_put_is_answered_after_a_half_close` in `tests/known_issues/test_http.py`.
