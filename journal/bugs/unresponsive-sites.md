# Slow sites were dropped, and failed ones awaited

Found by the independent tests of the core, of the console and of topologies.

**Symptom.** A healthy site was dropped after a tenth of a long search's timeout. Searches waited a median of 943 ms for a site with a failed shard.

**Cause.** Pings stopped once all nodes had been asked, so busy nodes looked silent. A version probe, which needs only shard 0, counted as an answered search.

**Fix.** Pings continue. Searches and probes keep separate times. A long search clears the state when the nodes answer pings, and sets it when short searches are overdue meanwhile.

**Result.** Both reproductions and their controls pass; the median wait is 106 to 111 ms. The console was not tried again.

**Second fix.** A site that had answered no search for 600 ms was still dropped, whatever `timeout_ms`. The gateway now keeps the longest
unanswered wait of any one search, and a search stops waiting only once that is three quarters of its own timeout.
The time since the site's last answer was rejected as the measure: short searches would make a merely slow site look dead to long ones.
The whole timeout was rejected too, because a site reports a silent shard at 90%, so every search would wait for that.

**Cost.** More pings. The first searches after a site's pause wait for 75% of their timeout, and abandoned calls stay open as long.

**Test.** `tests/search/test_slow_sites.py`.
