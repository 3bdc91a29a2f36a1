# What a round costs the serving processes

## Problem

With 40 sites on one machine, latency rose during a round and at the cutover. We profiled five sites of three nodes
with py-spy, and timed the protocol steps for 40 sites in one process. Everything ran on three cores of a virtual
machine that other work kept loaded. We did not measure query latency.

## Changes

| Step | Process | Before | After | Change |
|---|---|---|---|---|
| Training on 5,000 pairs | Worker | 1.3 s | 0.37 to 0.51 s | A C kernel reads and updates rows in place, without `np.unique`, gathering and SciPy. |
| Removing identifiers from them | Worker | 0.23 s | 0.05 s | The number pattern starts at the first digit, and the address pattern runs only if there is an `@`. Text that starts with a digit gains less. |
| Sharing seeds among 40 sites | Node, in a thread | 27 ms | 8 ms | Shamir over the prime 2^130 - 5, in place of PyCryptodome's pure-Python binary field. |
| The longest wait for the GIL meanwhile | Node | 8.6 ms | 2.9 ms | The same |
| Reconstructing 40 seeds | Coordinator, in a thread | 937 ms | 9 ms | The same |

Masking keys, confirming and revealing shares take 3 to 5 ms each, and made another thread wait 1.3 ms at most.

These changes were not measured one by one:

- Every status report verified an ECDSA signature to find its certificate's issuer: 13 of 521 node samples. It is cached.
- Downloads are hashed and written as they arrive, instead of holding two 17 MB copies. A busy machine keeps one
  chunk in flight instead of four.
- Retired weights are unmapped and unlinked in threads.
- The sample is read in pages of 64 pairs, because 128 took just over 3 ms, and is encoded page by page.

Gateways and nodes already load the building model when its record arrives, and the check for non-finite values
touches every page of it.

## What did not change

The three event loops of a site still spend 0.4 to 0.6 s of CPU on a round, and 0.6 to 0.85 s when they pace
themselves. The largest item is TLS and socket writes, at a fifth of the samples; the rest is flat. Shorter turns do not
reduce that total:

| Pairs per page, chunks in flight (paced, two runs each) | Round | Rollout |
|---|---|---|
| 128, 4 | 0.59, 0.62 s | 0.72, 0.79 s |
| 128, 1 | 0.78, 0.61 s | 0.60, 0.57 s |
| **64, 1** | 0.86, 0.76 s | 0.55, 0.49 s |

A probe that logged event-loop turns over 3 ms of thread CPU time failed: it attributed up to 280 ms to trivial
functions, probably time that the host took from the virtual machine.

## Duration of a round

`benchmarks.round_duration` on Banking77, with one node per site. The two columns had different cores and load, so
they show neither a gain nor a loss.

| Sites | Before these changes, on 32 shared cores | After, on 6 cores at a load average of 34 to 46 |
|---|---|---|
| 3 | 1.2 to 1.7 s; first round 2.3 s | 1.6 to 5.3 s; first round 6.2 s |
| 40 | 7.1 s | 16.2 and 18.7 s; first round 22.7 s |
| 40, with 8 dropouts | 14.4 and 15.3 s | 20.7 and 23.1 s; first round 28.9 s |

## Memory

A node grew by 0.12 MiB per round. Shard 0's control value held every manifest and was rewritten by each control
entry, so RocksDB's write buffer grew quadratically. After a year, each such entry would have encoded 1,460
manifests in the event loop. Each manifest now has its own key. From round 10 to round 50, nine nodes grew by 0.0 to
0.9 MiB, against about 5 before.

## Round times, quality and simulation

Round times of release 0.1.0, which had no separate sum of term statistics and no vocabulary:
Banking77 and the default encoder (65,536 x 128), with one node per site. All processes shared six cores of a 32-core
AMD EPYC machine whose load average was 34 to 46. On so busy a machine, rounds
[slow themselves down](../docs/internals/architecture.md#background-work). Each site uploads 19 MB per round; above 64 sites, 36 MB.

| Sites | First round, which starts the workers | Later rounds |
|---|---|---|
| 3 | 6.2 s | 1.6, 1.6, 2.0 and 5.3 s |
| 40 | 22.7 s | 18.7 and 16.2 s |
| 40, of which 8 freeze in `mask` and are awaited for 10 s | 28.9 s | 23.1 and 20.7 s |

```sh
tenbridge cluster up --directory /tmp/rounds --sites 40 --shards 1 --replicas 1 --nodes-per-site 1
python -m benchmarks.round_duration /tmp/rounds BEIR_DIRECTORY --dropouts 8
tenbridge cluster down --directory /tmp/rounds
```

nDCG@10 on Banking77 after 30 rounds over 40 sites, with 8 random sites absent from each round and no vocabulary:

| Aggregation | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Unquantized updates | 0.8800 | 0.8804 | 0.8794 |
| 16-bit quantization, as masking requires | 0.8800 | 0.8804 | 0.8794 |
| The default: also identifier removal and held-out pairs | 0.8769 | 0.8772 | 0.8719 |

```sh
python -m benchmarks.aggregation_quality BEIR_DIRECTORY --seed 0
```

Test nDCG@10 of the default ranking, with the default encoder over four sites in one process (`python -m benchmarks.release_gate BEIR_DIRECTORY`):

| Data | Version 1 | Round 1 | Best | Newest released after ten rounds | Rejected rounds |
|---|---|---|---|---|---|
| Banking77 | 0.624 | 0.735 | 0.811 | 0.811 | 0 |
| SciFact | 0.589 | 0.691 | 0.691 | 0.689 | 0 |
| SQuAD | 0.862 | 0.898 | 0.898 | 0.896 | 0 |
| Banking77, random pairs after round 3 (`--harm-after 3`) | 0.624 | 0.735 | 0.780 | 0.771 | 4 |
| The same without the gate (`--tolerance 1`) | 0.624 | 0.735 | 0.780 | 0.682 | 0 |

The gate does not see a decline on topics without pairs: with `lexical_weight=1`, SQuAD falls from 0.847 to 0.822 and no round is rejected.

`python -m tests.simulation.round_simulation 0 SEED_COUNT` runs both sums under seeded loss, delay,
duplication, pauses and crashes. It checks that each update counts once, that every round ends in time, that no sum
of too few sites is unmasked, and that no site reveals both kinds of share for a peer.
3,000 seeds showed no violation.
