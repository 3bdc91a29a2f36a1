# A connection's first search waited for hundreds of other handshakes

**Found by** a tester, with 400 new connections at once.

**Cause.** A TLS 1.3 client sends its request with its Finished message. That step queued for the two handshake threads, behind every other client's key exchange, and the timeout started only afterwards.
A handshake also took eleven turns of the event loop, by a count in the code.

**Fix.** The Finished message needs no key exchange, so the event loop handles it at once. The other steps run in callbacks, which saves five turns.

| 400 connections, `timeout_ms=300`, load average 55 to 80 | From the request to its response: slowest, ms | Late |
|---|---|---|
| Before | 555, 508, 661 | 271, 227, 285 |
| After | 258, 109, 148 | 0 |

The whole burst still takes 1.1 to 1.6 s, because both ends compute 400 key exchanges. No request exists during that time, so no timeout can apply.

**Test.** `test_first_request_of_a_connection_does_not_wait_for_other_handshakes` in `tests/web/test_bursts.py`.
