# One death during a planned restart stopped a shard

**Found by** a tester, in 3 of 3 resizes from three to five nodes.

**Symptom.** While the site restarted a voter, another was killed. The restarted one stayed `recovering`, the shards that they shared had no leader, and the spare did nothing.
A rolling restart had the same window, and so had two clean restarts at once beside a dead node.

**Cause.** Only one peer held the stop notice, in memory.

**Fix.** [Stop records](../restart-proofs.md), from feature level 2 on. That page has the options, the cost and what remains.

**Wrong guess.** With the records alone, the tester's script still failed at its second kill. The node that had crashed first learned of a move as it started, and restarted again.
We infer that it had not recovered by then, and so had no record. A move's restart now waits for the recovery. The script then passed with 20 kills, and outages of at most 3.3 s.

**Second fix.** A tester stopped a node just after another had started. It had not reconnected to that one yet, so its record named only the third, whose death then stopped the shards.
A stopping node now also waits for a peer that has connected to it.

**Tests.** `tests/simulation/test_stop_records.py`, and `tests/placement/test_planned_restarts.py` on processes.
