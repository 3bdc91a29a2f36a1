# A slow follower stalls its shards when another node stops (open)

**Found by** an independent tester of shard faults. With a 1 s fsync at one node of three and a bulk load, a second node was stopped. All later
searches of that run got 503, and writes timed out for 30 s. Writes had failed only with
[the handover from a slow leader](slow-node-throttles-bulk-loads.md), so it looked like a regression.

| Code | Stop after | Batches saved | Slowest batch, s | Runs with a failed write |
|---|---|---|---|---|
| With the handover | 12 s | 145; 184; 223 | 9; timeout; timeout | 2 of 3 |
| Before it (51396a0) | 12 s | 116; 122; 132 | 12; 14; 15 | 2 of 3 |
| Before it | 20 s | 248; 386 | 30; timeout | 2 of 2 |

Searches failed in every run. The bug is older, and the stall grows with the amount loaded. The newer code had loaded more after 12 s.

**Cause.** A follower whose disk lags does not pace the leader, so it falls behind for as long as the load lasts. Once it is needed for the
majority, nothing commits until it has caught up, at 2 MiB per shard and fsync. In the test below, the remaining node led the inspected shards,
and the slow one had applied 183 of 256 entries when the put had timed out.

**A wrong guess** was that campaigns expire before the slow node has stored its vote. Without a load, the same stop failed no put or search.

**Not fixed.** Pacing by the slow follower would bound the stall, but would let one slow disk set the rate of every load. It was not tried.
No run returned a wrong result.

**Test.** The expected failure `test_slow_node_and_one_peer_serve_directly_after_a_load` in `tests/known_issues/test_shard_outages.py`, in virtual time. The figures above are from its predecessor on real processes.
