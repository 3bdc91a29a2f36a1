# The fault check counted its own delays against the gateway

**Found by** the fault check: seed 802 on four cores failed `deadlines` with "no response" for single searches of a burst.

**Cause.** The recording client is one event loop on the cluster's cores. A burst costs it about 0.7 s of CPU time: 832 requests, up to 76 TLS handshakes and their responses.
Its timeout ran from before the connection until it had read the response.

**Proof.** Seed 802 ran for 100 s with a burst every 8 s, six busy loops on its four cores, and a log of the client's turns. In the burst with 50 such searches, two consecutive turns took
1.35 and 2.27 s, of which the client waited 3.1 s for a core. A new connection needs several turns before its request is sent.
With the new client, the same gateways and a higher load, eleven bursts had no such search. The client saw up to 4.4 s, while the kernel's timestamps put the gateway's share below the limit.

**Fix.** `tests/faults/server_time.py` adds up the waits for the TCP connection, each step of the handshake and the response. A wait starts with the client's `send`, and ends when the kernel
received the answer (`TCP_INFO`). The limit is still `timeout_ms` plus 2 s, and applies only to searches. A response that arrives too late while the client is stalled now always counts as missing.

**Rejected.** A higher priority for the client needs root, and helps only within one scheduling group. A timer that stops while the client stalls would excuse the gateway for that time too.

**Test.** `tests/faults/test_server_time.py`. The gateway's own faults are in [late-answers-in-bursts.md](late-answers-in-bursts.md), with every run.
