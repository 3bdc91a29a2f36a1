# One death during a planned restart stopped a shard

**Found by** a tester, in 3 of 3 resizes from three to five nodes.

**Symptom.** While the site restarted a voter, another was killed. The restarted one stayed `recovering`, the shards that they shared had no leader, and the spare did nothing.
A rolling restart had the same window, and so had two clean restarts at once beside a dead node.

**Cause.** Only one peer held the stop notice, in memory.

**Fix.** [Stop records](../restart-proofs.md), from feature level 2 on. That page has the options, the cost and what remains.

**Wrong guess.** With the records alone, the tester's script still failed at its second kill. The node that had crashed first learned of a move as it started, and restarted again.
We infer that it had not recovered by then, and so had no record. A move's restart now waits for the recovery. The script then passed with 20 kills, and outages of at most 3.3 s.

**Second fix.** A tester stopped a node just after another had started. It had not reconnected to that one yet, so its record named only the third, whose death then stopped the shards.
A stopping node now also waits for a peer that has connected to it. Six attempts passed, but with random timing the script failed again, in two ways:

- The node that had just started answered with a token from its disk, and discarded it when its recovery ended. It now issues a new one.
- The first attempt at that dropped the previous token, which a peer still needed if the first reply was lost.

The simulator then showed a further one: a confirmed replica borrowed the position of a leader's uncommitted entry, and could elect nobody after that leader's death. It now borrows none. The script then passed 40 of 40 attempts.

**Tests.** `tests/simulation/test_stop_records.py`, and `tests/placement/test_planned_restarts.py` on processes.
