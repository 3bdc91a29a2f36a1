# The black-box check of the guarantees

## Problem

The simulators share their authors' assumptions with the code, and contain no RocksDB, TLS, etcd or kernel.
`tests/faults` was written from the specification and `docs/` alone, and uses only HTTPS, the CLI, signals and files.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which write did a hit return? Other sites' hits have no text. | Every put has its own text, and the recomputed score identifies it. One computation serves P2, P3, P4, P8 and P10. | A write number in released metadata: P9 could no longer require empty metadata. |
| Writes with an unknown outcome | Retry with the same key until acknowledged. The write's interval ends at the first acknowledgement, so a late duplicate that takes effect is a violation. | Abandoning them: such a write may take effect at any later time, which excuses a revived document. |
| Order of concurrent writes | A regular register per id, plus real-time order of revisions | A linearizability search: searches may be stale for 30 s anyway. |
| Would mixed versions show? | Measured in each run: the share of cutovers at which sampled scores move by more than twice the tolerance. Uploads with permuted weights keep training from converging. | Assuming it: 5 of 43 changes of weights in run 4 moved no sampled score that far. |
| Recognising a leak | Texts and queries end in a per-site string of punctuation, which the encoder ignores. Each pattern is also looked for at its own site, as a control. | A marker word: it changes the vector, and a query may legitimately be stored at the asking site. |
| Partitions | One network namespace. Each process has its own group id, which nftables turns into a connection mark. | TCP relays: they need other addresses than `cluster up` writes, and cannot drop packets in one direction. |

## Runs

The local machine had 32 cores and a load average of 30 to 80 from other work, except during part of run 7.

| | Run | Result |
|---|---|---|
| 1 | `run --seed 1 --duration 60` | No violation; 10 faults, 6 cutovers |
| 2 | Separate machines, 35 s without faults, as a rehearsal | No violation; 7 cutovers |
| 3 | `pytest tests/faults` on 2 cores | Passed in 69 s |
| 4 | `run --seed 2 --duration 1800` at 0a483c1, stopped after 7 min | **Failed** `recovery`: 2 exits without a fault, an error of the harness (below). P1 to P10 held in the 6 min that were checked; 44 cutovers. |
| 5 | `failover --sites 3 --shards 8 --duration 140` at d9dd2e2 | No violation. Longest put per trial: 0.21, 0.19, 0.24, 0.23, 0.19 s. Longest delete: 2.48, 2.68, 2.59, 2.72, 2.69 s. Coordinator: 3.40, 3.08, 3.42, 2.91, 3.79 s. |
| 6 | Separate machines, `observe --seed 3 --duration 960` at 0a483c1 | No violation; 116 cutovers, 80 of 90 rounds committed, 52,423 gets. Two gaps (below). |
| 7 | `run --seed 2 --duration 1800` at d9dd2e2 | No violation; 267 faults, 230 cutovers, 200 of 227 rounds committed, 123,364 gets. Mixing would have shown at 189 of 219 changes of weights. Checking took 4 min and 2.3 GB. One gap (below). |
| 8 | Control outside the fault model: all three replicas of a site rolled back together | Detected, as it must be: 436 violations of P1, 58 of P2, 653 of P3 and 9 of P8 |
| 9 | 80 s of kills and of two new faults, corrupt document stores and weights, with 30,000 documents per site | No violation. Only 2 of 8 store corruptions found a table file to damage. |
| 10 | `run --seed 4 --duration 400` at caa9464, with the two new faults in the schedule | No violation; 57 faults, 35 cutovers |
| 11 | `pytest tests/faults` at caa9464 | Passed in 66 s |
| 12 | 50 s of coordinator crashes during retirements only, at caa9464 | No violation; 6 crashes, 13 cutovers |
| 13 | `run --seed 2 --duration 1800` at 81528dd | No violation; 175 cutovers, 126,551 searches answered of 129,754 |
| 14 | `run --seed 3 --duration 330` at 87161bc | No violation; 29 cutovers |

## What went wrong

**Run 4.** A node exits when its disk is full, as `docs/replication.md` says, and the harness restarts it on healing.
Twice the node was still shutting down at that moment, so it was not restarted, and its exit was later recorded as
a crash. The log showed `ENOSPC` before the exit. The fault now waits up to 10 s for the exit. The checker and the
seed are unchanged.

**Run 6, etcd.** The etcd member on a replaced host exited with `member has already been bootstrapped`, and no page
said what to do. Removing and adding the member worked under load; `docs/deployment.md` now has the steps.

**Run 6, vectors.** The scan of the hosts' files found each site's text marker at that site and nowhere else. It
did not find the planted document's vector even at its own site, as it does in local runs, so that run says
nothing about vectors in files. The machines were gone before the cause was found.

**Run 7, retirement.** The coordinator was killed once or twice in each round phase and once during a build, but
never during a retirement: 25 attempts polled the status route for that phase, timed out, and killed the leader at
an arbitrary moment. The harness now reads that phase from the leader's log.

## Not covered

Drifting or frozen clocks on real processes (only steps were injected), network traffic for P9, and corpora beyond
30,000 documents per site.
