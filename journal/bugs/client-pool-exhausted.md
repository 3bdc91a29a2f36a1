# A client failed for good after a gateway's pause

**Found by** an independent test of the clients. After a gateway was paused under 50 searches per second, every later call of that
client ended in `PoolTimeout`.

**Cause.** httpcore's pool assigns a new connection to a queued request. If that request times out or is cancelled just then, the
connection stays in a state that never expires, and holds one of the pool's 100 slots.

**Fix.** The synchronous client has no limit, and so no queue: its callers' threads bound it. That alone would still leak in the
asynchronous client, whose requests can be cancelled at any `await`. There, a semaphore does the queueing, and each request has a
transport of its own, which is closed unless the request completes. Shielding requests from cancellation was rejected, because a
paused gateway would then hold every slot until the timeout.

**Cost.** A synchronous client with over 100 threads opens over 100 connections.

**Tests:** `test_cancelled_calls_leave_the_connections_usable` and `test_threads_never_queue_for_a_connection` in `tests/client/test_connections.py`.
