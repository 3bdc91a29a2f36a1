# `search_batch` gave up at once on `overloaded`

**Found by** an independent test of search. Of four concurrent calls with 128 phrase searches each, one failed 125 after 1.4 s.

**Cause.** Three immediate refusals used up its repetitions.

**Fix.** After a request that completes nothing, it backs off as a single search does. It gives up after `read_retry_timeout_s` without a
completed search. In one run, all 512 searches succeeded within 15 s.

**Cost.** In an outage, every 64 searches take that timeout to fail.

**Test.** `test_batch_outlasts_an_overload_within_the_retry_timeout` and `test_batch_returns_its_errors_after_the_retry_timeout`.
