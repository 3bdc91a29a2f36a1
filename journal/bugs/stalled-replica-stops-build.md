# One stalled replica stopped the build at all three

**Found by** an independent test of the core.

**Symptom.** With a hung fsync or a paused worker at one node, no replica completed a new version, and the site dropped out of searches.

**Cause.** A block's owner answered "pending" without a bound. The site's readiness also waited for every replica that held a lease.

**Fix.** An owner has stalled if for 10 s it has finished no row, and its worker has used no CPU time for one. It says so, and a peer that
has not stalled itself moves to the next owner. Readiness omits a node whose build has stalled, if a majority remains: also one with a
slow disk, or one that has lacked the weights or disk space for 10 s. Peers do not wait for its first segment either, and status
names it. A worker that has jobs and uses no CPU time for 120 s is replaced, which also bounds an erasure's wait.

**Rejected.** A fixed timeout per block: a transformer or a rate limit legitimately needs minutes. A timeout relative to the peer's own
blocks: on a small shard it may own none. The first version took any CPU time of the worker as progress, and an unrelated job hid
the stall in the test.

**Cost.** A cutover can leave two serving replicas, as with a dead node. If one node needs 10 s longer than its peers for the weights, some blocks
are embedded twice. An owner that is slow but computing keeps its blocks.

**Tests.** `tests/process/test_stalled_node.py`, `tests/node/test_hung_worker.py`.
