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

**Not fixed.** Two remedies were tried in the simulator, with 1,000 writes beside a follower with a 1 s fsync, and then the stop of the other follower:

| Variant | The load, s | The stall, s |
|---|---:|---:|
| Unchanged | 4.5 | 474 |
| A window of 4 or 16 times the size for a follower that is behind | 4.5 | 107, 26 |
| The slow follower paces the leader | 288 | 2.5 |

Pacing lets one slow disk set the rate of every load, so one fault would cost more than its replica. A wider window only divides the stall, and the eight shards' windows already take half of a connection's send buffer.
No run returned a wrong result.

**Test.** The expected failure `test_slow_node_and_one_peer_serve_directly_after_a_load` in `tests/known_issues/test_shard_outages.py`, in virtual time. The figures above are from its predecessor on real processes.
