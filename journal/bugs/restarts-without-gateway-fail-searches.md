# Node restarts failed searches while the bank's gateways were down

**Found by** an independent test of the search path. With the only gateway down, three nodes restarted 2 s apart, and 39 of 163 searches of another
bank got 503. None did with the gateway up.

**Cause.** A restarted replica served only after a gateway had reported its last known log position, or after 10 s, because its disk may have been rolled back.

**Fix.** During that wait it asks its peers. One that serves, holds a lease and knows of no unrecorded loss returns its last applied entry. A replica
with that entry serves too: it returns nothing that a failover to this peer would not. Replicas that restart together still wait. No voting or recovery
rule of the log changes, and the simulator does not contain this wait, so old and empty disks are tested on real processes.

**The same wait elsewhere.**

- With the link from a gateway to a restarted leader cut, puts waited 8 s, and were then accepted without a report. The gateway now sends its report
  through another node, and writes have no such timeout.
- Training samples, training settings and access requests did not wait, and returned a rolled-back shard's deleted text. They now wait, and samples are
  refused once the site is closed.
- By reading: a shard other than 0 answered reads by id between the start of its generation and the site's closure. It now refuses them.

**Rejected.** Passing on a peer's copy of the gateway's report: it can be stale, and would admit writes before a rollback is detected.

**Cost.** One method in protocol 3. While a node is unreachable, each gateway makes four more calls a second.

**Tests.** `tests/backup/test_restart_wait.py`. A review found its rolling restart weaker than the expected failure that it had replaced. That test
is back with its limits of 1 s, and passed 10 of 10 runs on two cores shared with four busy loops. The test of forwarded reports also passed
without the fix, through the 10 s timeout. It now extends that timeout, and fails on 51396a0.
