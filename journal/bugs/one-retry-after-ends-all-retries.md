# One URL's `Retry-After` ended the retries at all URLs

**Found by** a tester. With one gateway behind a maintenance page, a 3 s outage of the other failed a delete at once.

**Cause.** The SDK waited for the longest `Retry-After` of all servers, and gave up if that exceeded the retry timeout.

**Fix.** The header delays only the server that sent it.

**Test.** `test_retry_after_delays_only_the_server_that_sent_it` in `tests/client/test_clients.py`.

**The same mistake elsewhere.** With one URL down and the other answering 413, the SDK waited for the first, and never split the batch. It now reports the 413, so it splits.
The test is `test_batch_is_split_while_the_other_server_is_down` in `tests/client/test_body_limits.py`.
