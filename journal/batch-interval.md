# The batch interval, and one batch per bank

This continues [flat-fan-out.md](flat-fan-out.md). Pairs are p50 / p99 in ms, and ∞ means over 1% misses.

## Problem

[At 400M documents](the-400m-proof.md), each site got 2,000 batches/s of 1.7 queries, and a backlog at one site's event loops became a collapse. The interval should have shed those messages, but:

- It followed the lag of the 36th of 40 sites, so never that of the overloaded one.
- Its average spanned 20 batches. That is a second at a quiet gateway, and quiet gateways send most of the batches.
- Its fixed part assumed 0.2 ms per site, on any machine.

## The floor in messages

A process with λ queries/s and the interval T sends 1 / (T + exp(-λT) / λ) batches/s. With Zipf origins, one gateway per bank in use, and a process per 300 queries/s of the peak:

| Queries/s | T, ms | Batches/s at each site | With one batch per bank |
|---|---|---|---|
| 3,000 | 12 | 1,820 | 1,584 |
| 3,000 | 30 | 1,100 | 1,000 |
| 300 | 12 | 295 | 281 |
| 300 | 30 | 276 | 242 |

So a longer interval saves 40% of the messages at the peak, and 6% at a tenth of it, where its wait is nearly pure loss. The rule must tell those loads apart, from the replies alone.

## The rules, simulated

These runs used a prototype of the whole consortium's simulation, with both stall models and the stolen time of the 400M run. In all of them the SDK hedges after 250 ms, and the gateways' hedges are those of 0.2.0.
Lag counts three times, unless stated otherwise. Four seeds of 12 s at the peak and of 40 s at light load; a few pauses decide each p99.

| Rule | 3,000 queries/s | Batches per search | 300 queries/s |
|---|---|---|---|
| 0.2.0 | 92 / ∞ | 0.62 | 50 / 86 |
| The worst site, over 20 batches | 82 / 183 | 0.35 | 51 / 94 |
| The worst of each site's own average | 86 / 643 | 0.59 | 50 / 88 |
| The worst lag that a site has reported twice in a row, decaying | 80 / 189 | 0.50 | 50 / 87 |
| The worst site, over 0.2 s, up to an interval of 40 ms | 77 / 164 | 0.43 | 50 / 90 |
| The same, up to 30 ms | 77 / 183 | 0.47 | |
| 0.2.0 with a fixed part of 24 ms | | | 51 / 92 |
| 0.2.0 with a fixed part of 4 ms | | | 49 / 87 |

**The worst of 40 lags is mostly a withheld vCPU,** which fewer messages do not shorten. So a node now scales the lag that it reports by its loop's busy share, waits for a core included, and reports all of it from a third on.
That weakened the reaction at the peak too, which a larger factor restores. On 16 further seeds (12 at light load, with a small backfill), assuming 15% less CPU time in all loops:

| Rule | 3,000 queries/s | Worst seed's p99 | 300 queries/s |
|---|---|---|---|
| 0.2.0 | | | 50 / 87 |
| All lag, three times | 72 / 151 | 180 | 50 / 91 |
| The lag of busy loops, three times | 70 / 178 | 530 | 49 / 87 |
| **The lag of busy loops, five times: adopted** | 72 / 152 | 164 | 50 / 88 |
| The same, rising three times as fast as it falls | 73 / 152 | 173 | 50 / 88 |

A factor of four collapsed in one of eight other seeds, so the interval alone does not exclude a collapse. A fixed part of 8, 12 or 18 ms made no difference at the peak.

**One bank can raise everybody's interval to 40 ms,** by a false report or a slow machine, and so add 20 ms to the mean search of a busy gateway. It could as well delay its replies.
A node of 0.2.0 reports all its lag, within the same bound.

**The fixed part** is 4 ms and four times the CPU time of sending a batch, which is about a quarter of a batch's time. With 40 sites that was about 8 ms on the development machine, instead of 12.
While no site lags, a busy gateway therefore sent more batches than before: see [the costs](gateway-batch-cost.md#result). [The sustained interval](the-400m-tail.md#the-sustained-interval) now bounds them.

**Holding back only the overloaded site's message** was not built. A search waits for every site, so it would gain latency only where that site is near, and it needs requests that span several batches' deadlines, ties and replies.

## On real processes

`benchmarks.site_collapse --sites 9 --banks 8 --node-cores 1 --stub-processes 1 --clients 1 --documents 5000 --pause-count 2` on four cores of a busy machine: 16 gateways, and one real site whose nodes share a core with `--competitors`.
The variant `ignore_lag_of_slowest_sites` is the same build with the rank of 0.2.0. The last row has three consecutive runs of each, and the others one.

| Competitors, queries/s | Variant: batches/s | p50 / p99 | Misses | Adopted: batches/s | p50 / p99 | Misses |
|---|---|---|---|---|---|---|
| 1, 400 | 379 | 40 / 74 | 0 | 378 | 40 / 76 | 0 |
| 1, 650 | 549 | 46 / 89 | 0 | 537 | 49 / 96 | 0 |
| 5, 400 | 378 | 43 / 117 | 0 | 326 | 48 / 118 | 0 |
| 5, 600 | 532 | 49 / 165 | 0 | 362 | 57 / 186 | 0 |
| 11, 600 | 364 to 392 | 221, 245, 463 / ∞ | 16%, 19%, 31% | 267 to 285 | 103, 140, 106 / 486, 586, 705 | 0.02%, 0.2%, 0.7% |

So the rule saves an overloaded site, and **costs up to 8 / 21 ms beside a site that lags but would have kept up.**

## One batch per bank: not built

Only the two busiest of 40 banks need several processes, so the first table bounds the gain at 9% to 13% of the messages. We simulated a gateway whose first process batches and scatters for its siblings, which keep HTTP and the responses.
Four seeds at the peak, with the rule "all lag, three times", and 20% less CPU time in all loops:

| Queries/s per process | Own batches | Batches per search | One process scatters | Batches per search |
|---|---|---|---|---|
| 150 | 73 / 648, 0.5% misses in one seed's collapse | 0.53 | 74 / 162 | 0.39 |
| **300** | **72 / 146** | 0.44 | 74 / 156 | 0.39 |
| 400 | 75 / 162 | 0.40 | | |
| 800: one process at every bank | 76 / 231 | 0.40 | | |

It saves 11% of the messages, and loses more: a third of the searches cross two further processes, and queue for the one that scatters. It pays only for a gateway with too many processes, so the sizing guide warns of that instead.
Three cores for every separate gateway, or a separate machine for all, gained nothing.

A real gateway at 700 queries/s against 40 stubs, which never lag (`benchmarks.gateway_load --no-pinning --duration 4` on four cores, alternated):

| Processes | Batches/s | Cores | p50 | p99 |
|---|---|---|---|---|
| 1 | 132, 113, 105 | 0.72 to 0.87 | 43, 46, 48 | 57, 70, 70 |
| 3 | 369, 319, 305 | 1.38 to 1.52 | 43, 45, 51 | 53, 59, 88 |

One process completes about 1,150 searches a second, so it cannot take that bank's bursts of twice the rate. Keeping connections in fewer processes at light load was not built either: the first table allows 5% there.
