# What a batch costs a gateway, and what its search waits for

This continues [gateway-cost.md](gateway-cost.md). [At 400M documents](the-400m-proof.md), HTTP, batching and the gateway added 21 ms to a typical search at the peak, and a batch took 9 to 10 ms of CPU time.
**We shortened the serial path, but cut a batch's CPU time by only 7%, including the changes to the transport and the audit log.**

## Method

Two gateways of different builds ran at the same time against the same 40 stub sites, with the same queries, each on one core. They swapped cores after each of four rounds of 3 to 5 s. Every answer was checked.
The own documents took 3 ms. The machine was a busy Xeon with CPython 3.11. A signal from a `perf_event` clock sampled the Python stack, because `ITIMER_PROF` gave under 100 samples a second.

## Roofline

A batch of one query has 63 requests, each a TLS record and a `write`, and 40 replies, each a `read`, a record and a decoding. The loop sleeps 33 times. At 40 queries/s it took 5 ms:

| Part, by `perf` | Share | ms |
|---|---|---|
| Kernel, with the loopback's receiving side | 24% | 1.2 |
| OpenSSL | 8% | 0.4 |
| libuv and msgspec | 5% | 0.3 |
| **The floor for these messages** | | **1.9** |
| The interpreter and libc | 59% | 3.0 |

A further query takes about 0.55 ms. The interpreter's part is flat:

| Share of the loop, with the native framing | 70 queries/s | 700 |
|---|---|---|
| Encrypting, writing, waking up, reading and decrypting | 37% | 22% |
| Building the requests: `select_target`, ties, calls | 10% | 6% |
| Handling the replies, with the merge | 13% | 11% |
| HTTP, authorization and the response | 22% | 46% |
| Of that, the token checks | 2% | 4.5% |
| Encoding the queries | 2% | 3% |
| The early fetch | 3% | 3.5% |
| Hedge timers | 2% | Under 2% |

No function of the gateway's own has 4%. In the [simulation](batch-interval.md), halving all of the gateways' CPU time gained only 4 ms at p50 and 2 at p99, once the interval follows the lag.
So we left the token checks, timers, metrics and ties alone: each would gain 1% to 3%, for a second code path.

## Changes

| Change | Condition | p50 / p99 before, ms | After |
|---|---|---|---|
| The farthest sites' requests are written before the others are encoded | 20 queries/s | 39.5 / 49.1 | 38.9 / 48.9 |
| An early fetch that outlasts the scatter is awaited. It was cancelled and sent again, and its wait for a stalled node began anew. | 70 queries/s, documents in 8 ms | 41.4 / 55.0 | 40.5 / 50.1 |
| The early fetch also follows a late reply of the own site. It was skipped, which added a round trip to the end. | Only a test covers it | | |
| A wait for the interval of under 1 ms is skipped. The timer rounded it up. | See below | | |

## What failed: fewer wake-ups

Only the last of 40 replies matters, and we expected a fifth of the CPU time from reading the others in groups. The variant `group_early_replies` sleeps for 3 ms after a reply while no batch can end:

| Queries/s | Wake-ups per batch | CPU ms per query | p50 / p99, ms |
|---|---|---|---|
| 20 | 33 to 20 | 5.73 to 5.78 | 37.6 / 47.4 to 39.9 / 56.0 |
| 70 | 27 to 15 | 3.81 to 3.73 | 38.7 / 48.2 to 46.0 / 61.2 |

So the cost is in the messages and not in the wake-ups. A second `epoll` set for the near sites would avoid the added latency, but not gain more CPU time, and was not built.

## Result

c35c0dfc against a build with the new [interval](batch-interval.md), native framing and native audit writes:

| Queries/s | p50 / p99 before, ms | After | Queries per batch | CPU ms per query |
|---|---|---|---|---|
| 20 | 39.8 / 49.9 | 38.6 / 49.4 | 1.0 to 1.0 | 6.5 to 6.1 |
| 70 | 42.2 / 51.8 | 39.3 / 50.1 | 1.3 to 1.2 | 4.0 to 4.3 |
| 250 | 45.4 / 54.4 | 41.4 / 51.8 | 3.1 to 2.0 | 1.8 to 2.0 |

`benchmarks.gateway_load`, alternated, with two runs of 4 s, or three of 7 s for 200 sites:

| Sites, queries/s | p50 before, ms | After | p99 before | After | CPU ms per query before | After |
|---|---|---|---|---|---|---|
| 40, 500 | 46, 46 | 43, 42 | 54, 54 | 61, 55 | 1.19, 1.10 | 1.38, 1.28 |
| 40, 1,000 | 50, 51 | 49, 46 | 72, 77 | 86, 67 | 0.78, 0.83 | 0.89, 0.84 |
| 200, 250 | 85, 87, 84 | 76, 71, 76 | 119, 138, 160 | 126, 108, 111 | 2.34, 2.61, 2.36 | 2.67, 2.48, 2.53 |

**While no site lags, the shorter interval costs a busy gateway up to 16% more CPU time, and the sites half as many messages again from it.** Offered 2,000 queries/s, it completed 1,119 and 1,154, against 1,189 and 1,165.

## The slower search since 0.2.0

[One client's search of three sites](cost-of-the-first-fixes.md) had risen from 5.7 to 6.7 ms. Against stubs, the gateways of 0.2.0 and c35c0dfc are equal: 2.35 and 2.34 ms of CPU time, and a p50 of 21.8 and 21.6 ms.
Three real clusters then ran side by side on four cores. Medians of three alternated runs of 300 traced searches, in ms:

| | 0.2.0 | c35c0dfc | New |
|---|---|---|---|
| 8 ms between searches | 5.47, 5.17, 5.16 | 5.61, 5.45, 5.93 | 5.55, 5.18, 5.13 |
| Of that, the own site | 0.74 to 0.84 | 1.33 to 1.43 | 1.24 to 1.30 |
| Another site | 1.43 to 1.57 | 1.60 to 1.74 | 1.52 to 1.56 |
| Consecutive searches | 5.16, 5.09, 5.33 | 5.50, 5.25, 5.09 | 4.83, 4.73, 4.83 |

The own site takes 0.5 ms longer, which fits [its probe of a peer](bugs/frozen-host-serves-deleted-document.md), but mostly overlaps the other sites. The rest is 0.1 to 0.2 ms each at the other sites and in HTTP.
Consecutive searches also follow each other at about the interval, so a small change of their duration added or removed the timer's 1 ms. That may have been the rest of the difference.
