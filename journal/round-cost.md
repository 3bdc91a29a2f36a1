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
