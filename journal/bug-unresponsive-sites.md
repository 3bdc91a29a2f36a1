# Slow sites were dropped, and failed ones awaited

Found by the independent tests of the core, of the console and of topologies.

**Symptom.** A healthy site was dropped after a tenth of a long search's timeout. Searches waited a median of 943 ms for a site with a failed shard.

**Cause.** Pings stopped once all nodes had been asked, so busy nodes looked silent. A version probe, which needs only shard 0, counted as an answered search.

**Fix.** Pings continue. Searches and probes keep separate times. A long search clears the state when the nodes answer pings, and sets it when short searches are overdue meanwhile.

**Result.** Both reproductions and their controls pass; the median wait is 106 to 111 ms. The console was not tried again.

**Cost and limits.** More pings. A short search still stops waiting for a dispensable site that has answered none for 600 ms, whatever its timeout.

**Test.** `tests/search/test_slow_sites.py`.

**Expected failure.** `test_slow_site_is_searched_within_a_long_timeout` in `tests/known_issues/test_searches.py`. No fix was
tried for short searches.
