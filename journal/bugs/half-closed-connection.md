# A request on a half-closed connection gets no response

**Found by** an independent test of the known limits.

**Symptom.** None of 20 puts that were followed by `shutdown(SHUT_WR)` got a response, and only some were saved.

**Cause.** The server cancels a handler at the end of its connection's input.

**First attempt.** Returning true from `eof_received` was tried with a minimal server. The TLS layers of uvloop and of asyncio both close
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

**Fix.** The further probes work. `HTTP/1.` starts every response, so its seven bytes leave one at a time, after 0, 1, 5, 21 and 85 ms and then every 250 ms, and a reset
cancels the handler. A closed socket resets at the first probe, and a TCP proxy at a later one. So an abandoned request now runs for a few more round trips. That is no new kind of risk: a FIN
can be delayed or lost too. `web/tls_transport.py` provides the TLS layer that can write after a FIN.

`close_notify` still cancels. We first probed after it too, but uvloop's `close` discards all data until the server's alert arrives, so it never resets, and its abandoned loads would have continued.

**Tests.** `tests/web/test_half_close.py`.

**Reads after `close_notify`.** A request that changes nothing may outlast its client. So after that alert, a GET or a search has one second to be answered, with the same probes. An asyncio client's abandoned
search now runs for up to that second. A longer one, and every write, is still cancelled: the table above shows that such a half-close equals asyncio's `close`, byte for byte, and an abandoned write must stop.
`test_write_is_answered_after_close_notify` in `tests/known_issues/test_refusals.py` is the expected failure.
