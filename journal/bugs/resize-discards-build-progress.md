# A resize discarded the progress of a running build

**Found by** the fault check (seed 1009), and a tester who traced it.

**Symptom.** One resize from six to three nodes, halfway through a build of 160,000 documents at `reembed_rate_limit=2000`, embedded 1.4 rows per document in 145 s, against 92 s without it.
Repeated resizes made a build four times as long, and its site missed the cutover.

| Cause | Fix |
|---|---|
| A learner waited for the building version only if a voter had completed it. So all three voters were exchanged, and deleted their vectors. | Replicas report their share of that version. A serving voter is exchanged once its successor lags by at most 1%. A dead one is replaced at once. |
| The running backfill fixed its shards and their owners at its start. A learner copied nothing, and one node could embed alone. | It restarts when a replica joins or the voters change. Each block goes to its current owner. |
| A node worked on five shards at a time, so a learner would reach the others only hours later. | A learner first copies what exists, and then follows all its shards at once. |
| Any failure made a node skip that peer for 10 s, in all shards. | Only a failure that has cost time does. A refusal skips one shard, for 0.5 s. |
| A substitute and the restarted owner embedded the same block. | The owner asks for a copy before it embeds. The substitute then stops, and waits for the owner. |

The share travels in the report's `fraction`, which was unused at the stage `ready`. A node of 0.2.0 reports 0, and is exchanged as before, so the fix needs no feature level.

**Rejected.** Waiting for the whole build would hold a resize for hours. A learner that judges its own readiness does not know how far the voters have come since its last copy.

**Result.** The tester's script, once, at a load average of 50 on 32 cores: 1.05 rows per document, in 103 s.

**Seed 1009,** unchanged, with three sites for 300 s on a busy machine. It also passed before these fixes, so its passes prove less than the script does.

| Source | Violations | Searches that waited, and were late or failed | Filtered searches that failed | Moved replicas | Cutovers |
|---|---|---|---|---|---|
| e472152a, before | None | 3 of 269 | 0 of 754 | 223 | 7 |
| With these fixes and [those of late sites](late-site-builds.md) | None | 0 of 255 | 1 of 710 | 163 | 10 |
| The same | None | 13 of 519 | 6 of 659 | 172 | 10 |
| With all later fixes of builds | None | 0 of 92 | 0 of 598 | 167 | 7 |

`run --seed 5 --spares 2 --local-backfill --backups --duration 150` covered moves during local embedding: no violation in 58 resizes and 18 cutovers. Its restores go to separate clusters, so a restore during local embedding is still untested.

**Cost.** A move also copies the building version before its exchange. A learner that cannot store that version delays the resize until the cutover.
Each node still has a fixed share of `reembed_rate_limit`, so the last blocks are embedded below the limit.

**Tests.** `tests/placement/test_moves_during_builds.py` and `tests/node/test_backfill_moves.py`.
