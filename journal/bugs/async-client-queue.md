# The asynchronous client failed queued calls, and any call in a second event loop

**Found by** an independent test of the clients. 5,585 of 8,000 gathered searches raised `ConnectError`. A second `asyncio.run` raised `RuntimeError`.

**Cause.** The wait for one of 100 connections counted against the attempt's timeout and the retry timeout. Idle connections belonged to the closed loop.

**Fix.** A call waits for its turn before its first step. Each event loop has its own connections and semaphore. All 8,000 searches succeed.

**Cost.** In an outage, queued calls fail 100 at a time. Hedges can add connections beyond 100.

**Test.** `test_wait_in_the_client_queue_does_not_count_against_the_timeout` and `test_asynchronous_client_works_in_consecutive_event_loops`.
