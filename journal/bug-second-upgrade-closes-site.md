# An upgrade after a downgrade closes an intact site (open)

**Found by** an independent test of the operator's tools.

**Symptom.** The site closed with "shard 0 may have lost acknowledged writes" and the strictest policy, in 2 of 2 runs.

**Cause.** The earlier release's restore starts no generation of the shards, and leaves the gateways' `positions` of the abandoned history.

**Fix.** None was tried, for lack of time. Positions could carry the number of the last restore.

**Expected failure.** `test_second_upgrade_keeps_the_site_open` in `tests/known_issues/test_shard_losses.py`.
