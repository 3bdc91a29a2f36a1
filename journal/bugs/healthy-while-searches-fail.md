# Status was healthy while every search failed

**Found by** independent tests of the operator's tools and of the known limits.

**Symptom.** `healthy` was true while every search got 503, because another bank lacked a shard other than 0 or was rebuilding its
active index, or because the site itself was closed. A second gateway's failed reload was not listed.

**Cause.** Status sent a version probe, which asks only shard 0 and checks no index. The command asked one gateway, which reports only itself.

**Fix.** Status also sends a probe with `checks_readiness`, which takes a search's path through every shard, up to the scan. It replaces
the reply's `is_refusing`. A real search was rejected, because it would use quotas and write audit records. The version probe stays, because
a site that cannot search still confirms a version. `tenbridge status` asks every gateway whose URL it has.

**Cost.** A status request sends two probes per site, and can take 1 s while a shard has no quorum.

**Tests:** `tests/gateway/test_status_problems.py`. `test_closed_site.py` had waited for a closed site to be `healthy`; it now waits for
`replicas_healthy`, and asserts that `healthy` is false.

The reproduction script of the closed site first waits for that site to answer its own searches, which a closed site refuses. The case passes when it waits for `replicas_healthy`.
