# An overwritten hit failed a search that had enough coverage

**Found by** the independent test of the core. While a search waited for a silent, dispensable site, one of its own site's hits was
overwritten. The search got 503 `timeout` instead of a partial answer: 6 of 6 times.

**Cause.** The gateway fetched the own hits' documents only after the merge, which was at the deadline. The row was dead by then, and no
time was left to repeat the query.

**Fix.** A batch that is still open after 250 ms fetches the documents of all own hits as soon as its site has replied. If a row is dead
already, it repeats the scan at that site only, with the documents in the reply, while it keeps waiting for the others.

| Option | Judgement |
|---|---|
| Drop the dead hit | Omits a document that matched throughout |
| Never defer the documents | Every search would read k documents, of which few survive the merge |
| Restart the whole batch early | Takes time from a slow site that the search needs |

**Cost.** A batch slower than 250 ms reads up to k documents per query. A search still times out if a hit changes during its own site's
scan and `timeout_ms` has no room for a second one, or if its own hits exceed one reply's 4 MiB.

**Test.** `test_own_hit_that_changes_during_the_wait_for_a_site_repeats_no_query` in `tests/search/test_engine.py`.

**Expected failure.** `test_search_that_waits_for_a_slow_site_survives_an_overwritten_hit` in
`tests/known_issues/test_searches.py`. No fix was tried for those two cases.
