# Node restarts fail searches while the bank's gateways are down (open)

**Found by** an independent test of the search path. With the only gateway down, three nodes restarted 2 s apart, and 39 of 163 searches of another
bank got 503. None did with the gateway up.

**Cause.** A restarted replica serves only after a gateway has reported its last known log position, or after 10 s, because its disk may have been rolled back.

**Fix.** None was tried. A peer that has kept running could vouch for the history. The wait stays, because without it a rolled-back shard serves deleted documents.

**Expected failure.** `test_site_without_a_gateway_serves_after_its_nodes_restart_in_turn` in `tests/known_issues/test_shard_losses.py`.
