# One URL's `Retry-After` ended the retries at all URLs

**Found by** a tester. With one gateway behind a maintenance page, a 3 s outage of the other failed a delete at once.

**Cause.** The SDK waited for the longest `Retry-After` of all servers, and gave up if that exceeded the retry timeout.

**Fix.** The header delays only the server that sent it.

**Test.** `test_retry_after_delays_only_the_server_that_sent_it` in `tests/client/test_clients.py`.
