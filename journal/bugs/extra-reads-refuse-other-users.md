# Reads beyond the limit failed other users' searches (partly open)

**Found by** an independent tester of the [reads beyond the limit](read-limit.md), of which it was a regression.

**Symptom.** Six users each sent two phrase searches with 120,000 candidates and `timeout_ms=60000`. A seventh user's filter, `group_by` and phrase
searches, which take 7 to 64 ms alone, got 429 or 503. Also, eight such phrases that succeeded alone got a non-retryable `limit_exceeded` in one batch.

**Cause.** The low priority ordered scans only within one queue, and each user's second scan has its own. The delay lowered the gateway's limit of
long searches, which the running ones filled. The time for extra reads included the wait for other scans.

| Option | Failed searches of the seventh user | Last failure |
|---|---|---|
| Before the extra reads (three runs) | 1 or 2 of about 120 | Within 3 s |
| Extra reads | 18 of 93 | 17.5 s |
| One scan with extra reads per executor, and a retryable refusal for the others (one run) | 14 of 120 | 7.3 s |
| Extra reads removed (two runs) | 1 of 126, 3 of 120 | 1.5 s, 3.0 s |

The bound of one scan fixed the batch of eight. But 12 of its 14 failures were 429: the gateway takes such refusals for overload, and halves its limit.

**Fix.** The extra reads are removed. `limit_exceeded` again depends only on the query and the documents, so a retry cannot succeed.

**Cost.** A phrase with more than 20,000 candidates needs `exact` again.

**Test.** `test_read_limit_fails_only_the_search_that_exceeds_it` in `tests/search/test_isolation.py`, under default settings.

**Open.** Twelve scans of 20,000 reads still overload a node for up to 3 s. Shedding protects a user from one heavier user, but not from several;
[two wider rules](long-batch-refuses-other-users.md) lost too much capacity. The expected failures are
`test_scans_of_six_users_do_not_fail_the_scan_of_a_seventh` and `test_long_searches_of_six_users_do_not_refuse_a_seventh` in `tests/search/test_overload.py`.

[A later fix](long-scans-refuse-other-users.md) made those tests pass.
