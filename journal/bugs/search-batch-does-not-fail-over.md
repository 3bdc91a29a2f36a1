# `search_batch` stayed at an isolated gateway

**Found by** an independent test of the clients. With the preferred gateway cut off from its nodes, 15 of 15 batches failed.

**Cause.** A batch gets 200 whatever its searches got, so the client kept that gateway.

**Fix.** A batch whose searches all failed with retryable errors goes to the next gateway. Changing only the preference would not have
helped `tenbridge search-batch`, which starts anew each time.

**Cost.** During an outage of the whole site, a batch is sent to every gateway.

**Test:** `test_batch_fails_over_if_all_its_searches_failed` in `tests/client/test_clients.py`.
