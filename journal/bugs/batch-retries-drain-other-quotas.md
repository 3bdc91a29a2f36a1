# A batch above one bank's quota used up another bank's

**Found by** an independent test of search. With quotas of 30 and 200, one `search_batch` of 100 queries ran for 100 s, and sent 590
searches to the second bank. Another user's searches of that bank alone were refused 21 times. 308960d sent 136.

**Cause.** The SDK's backoff repeated refused searches while the small quota refilled, and every other bank charged each repetition.

**Fix.** A request that a site has refused gets no backoff, so three failed requests end the batch, as at 308960d.
One run then took 0.2 s and sent 174 searches. It answered 30 instead of 68, and the other user was served.

**Cost.** A batch no longer waits for a quota to refill, or for a closed site to reopen.

**Test.** `test_batch_does_not_wait_for_a_site_that_refuses_it` in `tests/client/test_clients.py`.
