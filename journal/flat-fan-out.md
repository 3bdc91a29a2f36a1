# The gateway's flat fan-out and batch interval

## Problem

At 250 queries/s with 40 sites, a gateway process had a p99 of 65 to 100 ms, although the farthest site was 30 ms away. The interval between
batches grew with the measured cost of sending, so a slow machine waited longer, and each site cost two objects and a dozen calls per batch.

## Method

`benchmarks.gateway_load` runs one real gateway against 120 stub nodes that speak mutual TLS and answer after 0 to 30 ms plus an exponential
1.5 ms. Every answer is compared with the expected hits. "Idle" is a 32-core AMD EPYC virtual machine with CPython 3.13 that ran only a few such
instances side by side. "Shared" is a busy one with CPython 3.11, where the same loop varied twofold in speed, so its figures are indications.

## Each change by itself

Shared, 250 queries/s, one run each:

| Step | Queries per batch | CPU ms per query | p50 / p99, ms |
|---|---|---|---|
| c6df0b5 | 7.7 | 2.65 | 65 / 101 |
| Flat first attempts, with the old interval rule | 5.2 | 2.61 | 54 / 74 |
| Also a fixed interval of 10 ms | 3.0 | 2.83 | 47 / 61 |

Idle, one run of 5 s each, with an interval of 10 ms. Cells are CPU ms per query, and p50 / p99 in ms.

| Variant | 250 queries/s | 500 | 700 |
|---|---|---|---|
| c6df0b5 | 2.18, 52 / 65 | 1.43, 59 / 85 | 1.22, 67 / 122 |
| Flat, fixed interval | 2.62, 45 / 58 | 1.88, 52 / 72 | 1.50, 130 / 496 |
| With a young generation of 10,000 objects: **adopted** | 2.73, 46 / 59 | 1.76, 50 / 82 | 1.53, 61 / 101 |
| With a sleep of 0.5 ms after a reply, to read several per wake-up | 2.48, 50 / 63 | 1.72, 60 / 83 | 1.40, 78 / 301 |
| Without the wait for the audit record | 2.35, 43 / 53 | 1.60, 46 / 60 | 1.27, 49 / 73 |

These runs already answered a batch's queries together, so that one audit block serves them; that gain was not isolated. The larger young generation was
adopted because collections took 10% of an overloaded loop: searches in flight reached the oldest generation. Two further changes together raised the goodput
at 1,600 queries/s from 748 to 996 (shared, one run each):

- No timer for a token check that does not wait. Four checks per search were 11% of an overloaded loop, and are 5%.
- The queue for the CPU lengthens the interval, which took batches from 22 to 33 queries.

The interval's fixed part went from 2 to 4 ms, since a batch's document fetch and audit block took half of the loop at two sites.

## Result

Idle, seed 11, three runs of 7 s. Both commits ran at the same time on separate cores.

| Sites, queries/s | Commit | p50, ms | p99, ms | CPU ms per query | Queries per batch |
|---|---|---|---|---|---|
| 40, 250 | c6df0b5 | 48.6, 46.8, 49.6 | 63.5, 59.5, 63.3 | 2.10, 1.95, 2.16 | 3.5 |
| 40, 250 | New | 46.7, 45.1, 46.8 | 62.9, 55.7, 57.7 | 2.15, 1.87, 2.06 | 3.0 |
| 40, 500 | c6df0b5 | 56.1, 60.7, 58.4 | 74.5, 87.1, 77.1 | 1.34, 1.43, 1.48 | 10.4 |
| 40, 500 | New | 49.4, 51.9, 50.1 | 96.5, 73.7, 70.0 | 1.41, 1.67, 1.47 | 6.1 |
| 200, 250 | c6df0b5 | 85, 94, 89 | 150, 216, 138 | 2.44, 2.88, 2.69 | 14.0 |
| 200, 250 | New | 86, 90, 88 | 116, 188, 160 | 2.79, 3.06, 2.82 | 11.1 |

**The gain is small on an idle machine, where c6df0b5 also meets 50 and 65 ms at 250 queries/s.** The saving per batch is spent on smaller batches, so the CPU time per query
did not fall. The goals at 500 queries/s and at 200 sites are missed. At 1,000 queries/s with 1,200 connections the new code was slower: p99 252 and 264 ms, against 96 in one run
of c6df0b5. We suspected the limit of 16 searches per turn, [wrongly](search-tail.md).

## Messages

They did not change. A tie still names its partner: an offset would let all distant sites share their bytes, but breaks when a gateway's list of a
site's nodes is outdated, and encoding was 1% of the profile. A cursor can be a further per-query field of `QueryBatch`, and names and excluded terms further
fields of `Selection`, all equal for every site.

## The audit record does not overlap the round trip

The plan was to write it while the sites search. But the record holds the status and the ids of the own documents that the user read, which are known only
after the merge. An earlier record could hold neither, so a crash would lose evidence that the previous release keeps. Waiting only when own text is returned would leave
p99 unchanged: that is 22% of the searches even at an average site. The last row above is the most that an overlap could gain, and it includes the CPU time
of the blocks, which an overlap would still write. `skip_audit_wait` in `benchmarks/alternatives/search_variants.py` repeats it.

## Distance to the floor

| Per batch of 40 sites: 52 requests and 40 replies | ms |
|---|---|
| Floor: `write` 18 us and encryption 10 us per request; `read`, wake-up and decryption 25 us per reply (profile, shared) | 2.5 |
| c6df0b5, from the intercept of CPU time over batch size (idle) | About 5 |
| Flat, likewise | About 4 |

A query adds 0.7 to 1 ms, of which HTTP and TLS alone are 0.17 with hot caches. The latency floor is 30 ms, plus 4.5 for the slowest of 11 distant sites,
plus half of the interval.

I expected the objects to be half of a batch's cost, and they were a fifth. The rest is spread evenly over cold code and data: no function has 10%.
Halving it needs fewer messages or a native send loop, which the prototypes found to gain at most 20 us per exchange.

## Processes

The scaler added processes half a second after a loop was busy, and then had every client reconnect, at up to 3 ms per handshake. It was deleted, without a
measurement of its own. All cores as the default would make every batch a single query, so the default is at most four.

## Hedges and returning nodes

- In a run with 400M documents, one query of 1 s was hedged to every replica of every site. A site is now hedged only when it is twice as late as the batch's
  median site, and a target's latency sample is clipped, so that such a query marks no node as slow. A progress message from the node was the alternative; the
  median needs none, and also covers a lagging gateway. Only unit tests cover this.
- A returning node is skipped 16 times per request at first. Each prompt reply lowers that by a quarter, and a slow or failed one doubles it. A ramp over time
  was rejected, because it proves nothing.

## The `machine` profile: missed

The target was 1,000 queries/s at a p99 of 100 ms through a migration, with 40 sites and 2M documents on 32 cores. Every run collapsed: most queries got no response within the driver's
2 s, and the driver itself sent 0.2 to 0.9 s late. The queries' recall was 1.0 where it was checked.

| Code | Run | CPU ms per query: nodes, gateways | Extra scans for hedges | Stolen cores |
|---|---|---|---|---|
| Soon after 4e262122 | 1,000/s, interval 45 ms | 17.1, 2.5 | 29% | 13.4 |
| Before 3abe77af | 1,000/s; an interval of 45 ms, and then 12, 6 and 3 times the queueing delay | 25.1, 3.2 | 45% | 0.7 |
| The same | 1,000/s with a migration, which did not finish in 170 s; 12 times the delay | 22.7, 2.9 | 50% | 3.3 |
| edbadf01 | 750/s, defaults | 25.7, 4.2 | 39% | 8.8 |

No interval up to the limit of 5% of the timeout helps, so the rule was left as it is. The nodes take 85% of the CPU time, and hedges add far more scans than the 11% of
[earlier runs](one-machine-comparison.md). Shedding does not end the state: its queues are in the run queue and the driver's connection pools, which admission does not see.

We suspected a regression, because those earlier runs missed only 3 to 6% at 1,000/s, on another machine and without verified reads. Both builds then ran alternately on one idle
32-core machine at **400/s**: seed 5, two rounds, 12 s without migration, and 20 queries checked for recall, which was 0.995 or more.

| Commit | p50, ms | p99, ms | Misses | CPU ms per offered query: nodes | Gateways | Extra site requests; scans |
|---|---|---|---|---|---|---|
| c6df0b5 | 1,188, 1,012, 1,702 | - | 32%, 28%, 24% | 57, 60, 63 | 6.1, 5.9, 6.1 | 38 to 43%; 27 to 30% |
| 01a6f710 | 62, 75, 53 | 488, 413, 312 | 0 | 51, 51, 52 | 7.4, 7.6, 7.8 | 3 to 4%; 11 to 13% |

So it is no regression at that rate, but the servers need 23 of the 32 cores there. A site of 50,000 documents costs 1.3 ms per query, about ten times its scan, which agrees with
[the fixed cost at 400M](where-the-time-goes.md). The next steps are a profile of these nodes, and a run with `max_hedges=0`.
