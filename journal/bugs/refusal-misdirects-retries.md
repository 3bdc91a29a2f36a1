# A refusal stopped useful retries, and did not stop useless ones

**Found by** an independent test of the clients. While a dispensable bank blocked the member, another bank's restart failed 200 of 200 searches
of a batch within 0.2 s. Three single searches that a needed bank refused were sent 24 times, and used up a third bank's quota.

**Cause.** [The previous fix](batch-retries-drain-other-quotas.md) turned off the backoff at any refusal, and only in `search_batch`.
The client could not tell whether a refusal mattered.

**Fix.** `insufficient_coverage` has `required_site_count`. If the sites that did not refuse are too few, the error is final, in `search` and in
`search_batch`. Otherwise it is retried like any other. The reproductions now have no failure, and 3 attempts.

**Cost.** A single search no longer waits up to 5 s for a needed bank's quota to refill, and tries no other gateway.

**Tests.** `test_refused_search_is_charged_once_by_the_other_sites`, and three tests of refusals in `tests/client/test_clients.py`.
`test_batch_does_not_wait_for_a_site_that_refuses_it` now demands one request instead of three.

**Undone for `search`, and open.** The next test of the clients showed that the cost broke the released retry rule: of 150 sequential searches under a quota
of 120, 28 or 29 failed at once, where all had succeeded in 15 s. `search` retries again (`test_search_is_repeated_until_a_quota_has_refilled`), so other sites
again charge each attempt. A block and a quota have the same `reason`, and a fix needs the refusing site's refill time in the protocol.
`search_batch` keeps the fix, since its released version repeated nothing. Expected failure: `test_refused_search_is_charged_once_by_the_other_sites[search]`.
