# The search path for separate machines

[search.md](../docs/internals/search.md) describes the result, and [consortium.md](../docs/performance/consortium.md) has the
current figures. **The target, p50 / p99 of 60 / 90 ms at 3,000 queries/s through a migration, was not reached.**

## Problem

Release 0.1.0 was tuned on one machine. With 40 distant sites and 16M documents it gave 70 / 137 ms at 3,000 queries/s without a
migration. Its waits (a batch window, paced reads) saved CPU that separate machines have to spare. Scans ran on the event loop, so
one phrase search stopped a site. A paused entry node cost a second wide-area round trip. Its router also knew which shard an
injected stall would hit, so those figures understate stalls; ours do not.

## Roofline

| Term | Value | Source |
|---|---|---|
| Longest round trip | 30 ms, and about 5 ms for the tunnels and the driver's hop | The profile |
| Scan | About 0.1 ms per query at a site of 2M, and 0.4 ms at 14M | Profiles of 0.1.0 |
| One exchange at a gateway | 110 µs: 30 in Python, the rest in TLS and system calls | [exchange-cost.md](exchange-cost.md) |
| One exchange at a node | 125 µs: 55 in Python | The same |
| A batch to 40 sites | 4.4 ms of a gateway's loop, and 5 ms over the nodes | Derived |

So an unbatched search cannot take less than about 38 ms, and costs 9.4 ms of CPU in messages alone. At 3,000 queries/s the
busiest origin has 700, which is three cores of messages unbatched. It must batch, use several processes, or both. We measured a
median of 45 ms at 300 queries/s and 51 to 54 at 3,000. The tail is further from its bound: a stall that a tied backup covers should cost under 10 ms.

## Design

| One of each | Replaces |
|---|---|
| Fan-out driver and node selector, for gateways and nodes | Two drivers with their own hedging, and a preferred first node |
| Batching rule: an interval from the measured cost of sending and the queueing delay | A window fitted to the sites' latency, and paced reads at the nodes |
| Admission rule: queueing delay | Latency targets, which refused searches when one site was silent |
| Scan executor: threads, cost classes, time slices, deadlines | Scans on the loop, merged batches and score floors |
| [Node snapshot](node-snapshot.md), [background budget](background-budget.md) | Plan invalidation by hand; the fixed build schedule |

The search path went from 4,245 to 3,164 lines, and from 129 to 67 numeric constants.

## Conditions

40 sites, 16M documents, 129 virtual machines with 400 vCPUs, laid out as in the docs. Every figure is one run, mostly of 20 s,
with both stall models. Variants were switched on the running cluster. **The hypervisor withheld 14 to 30 cores in all, and up to 3 on one
machine, and that changed from minute to minute.** Equal configurations differed by 30 ms and more at p99, so only the CPU figures and
the large differences below are evidence. A rehearsal with four sites gave 40 / 132 and 44 / 153 ms. All runs took about 350 core-hours.

## First series: commit f731ae9, dense ranking, seed 51

3,000 queries/s. CPU is milliseconds per query in nodes + gateways.

| | Variant | p50 / p99, ms | CPU | Conclusion |
|---|---|---|---|---|
| A | Unchanged, twice | 57 / 259, 58 / 287 | 20.5 + 4.5 | Every process of a gateway used a whole budget for sending, and the busiest gateway's tunnel saturated |
| B | A, with a send utilization of 0.06 | 57 / 138 | | Fewer messages matter most |
| C | A, with 0.08, Reno instead of BBR, and processes added at 60% load | 60 / 197 | | |
| D | C, without reading the own site's documents | 56 / 93 | | The busiest site's nodes read documents for hits that the merge then dropped |
| E | D, with BBR | 53 / 84 | 14.6 + 2.9 | Reno gains nothing, and was not adopted |

The next rows each change D. The hosts had become noisier, and D was not repeated, so their p99 cannot be compared with D's 93 ms.

| Variant | p50 / p99, ms | Node CPU | Conclusion |
|---|---|---|---|
| `scan_in_event_loop` | 58 / 124 | 12.2 | Threads cost about 2.4 ms per query. They stay, because they isolate searches. |
| `duplicate_requests` | 54 / 151 | 16.2 | Dearer than tied backups, with no better tail |
| No backups | 57 / 131 | 14.0 | Backups cost about 0.6 ms. **Their gain by itself is not established.** |
| Backups also at 18 ms | 58 / 126 | | No visible gain |
| `ignore_node_latency` | 57 / 176 | | The worst tail of these |
| A migration | 60 / 548; 286 around the cutover | | 994 ms for site 0, whose gateway's host lost cores; 92 to 143 for the others |

[`search_variants.py`](../benchmarks/alternatives/search_variants.py) keeps the alternatives.

## Second series: seed 52

Commit 749321d fetches the own site's documents after the merge, and shares the send budget among a gateway's processes.

| Code and conditions | Ranking | Queries/s | p50 / p99, ms | CPU |
|---|---|---|---|---|
| 749321d | Dense | 3,000 | 58 / 120 | |
| | Hybrid without term statistics | 3,000 | 67 / 207 | |
| 877ecd2, **after we replaced two gateways' machines that had lost cores** | Dense | 3,000 | 52 / 84 | 15.4 + 3.5 |
| | Hybrid without term statistics, twice | 3,000 | 55 / 153, 58 / 121 | 26.4 + 3.5 |
| With a migration | Dense | 3,000 | 55 / 127; 98 around the cutover | 17.3 + 3.7, and 3.2 in workers |
| | Hybrid | 3,000 | 54 / 162 | 21.8 + 3.7 |
| All queries from one site | Hybrid | 3,000 | 68 / 430; per second 93 to 139 after the first two, in which processes started | |
| With a migration | Hybrid | 3,000 | 59 / 175; 130 around the cutover | 23.4 + 3.8, and 2.9 in workers |
| With a migration | Hybrid | 1,000 | 49 / 101; 120 around the cutover | |
| | Hybrid | 300 | 45 / 79 | |
| | Hybrid | 2,000 | 52 / 103 | |
| dc85584: an interval of three times the queueing delay | Hybrid | 3,000 | 54 / 126 | 21.1 + 3.7 |
| | Dense | 3,000 | 51 / 118 | 14.1 + 3.5 |

877ecd2 has three changes that were not measured apart from each other or from the new machines: the send budget falls with the square
root of the process count, a slow node is avoided for longer, and half of the hedge budget is reserved for requests that stay late.

In the hybrid migration at 3,000 queries/s, origins whose gateway's machine lost 0.8 to 1.2 cores had a p99 of 255 to 267 ms, and small
origins 108 ms. No server-side mechanism can hide a slow gateway; the [SDK's hedge](client-hedging.md) can, and the benchmark does not use it.

### Overload

Dense, from 6,000 to 12,000 queries/s. At 6,000, p99 per second was 200 to over 350 ms. At 12,000, 11,300 to 12,500 searches per second were
answered, and the run had 2,376 misses. Latency returned to its earlier level in 2 to 4 s.

### A site collapsed after losing a node

We killed one node in each of four sites at 3,000 queries/s. At site 1 both surviving machines had also lost about one of their three
cores. That site was missing from about 46,700 responses, 302 searches got 503, and the following 10 s had 295 / 1,019 ms.

A node's loop read every waiting request in one turn. Once a turn took longer than the timeout, it answered only requests that their
callers had given up. The gateways did not shed load, because the minimum coverage does not need one site. Now a node refuses the requests
beyond 128 per turn. We reproduced it on one machine, with two nodes on one core and requests sent directly:

| Requests/s | Answered per second and median, before | After |
|---|---|---|
| 6,000 | 3,999; 555 ms | 4,148; 94 ms |
| 12,000 | 0, with a slow recovery | 5,662; 67 ms, with an immediate recovery |

**The fix has not run on separate machines.**

## Open

- Messages are fewer than without batching, but no cheaper. A third of the event-loop time per query was not reached; it needs a native
  exchange path or fewer exchanges. Where all sites share one machine's cores, the path has [much less capacity](../docs/performance/one-machine.md) than 0.1.0.
- Further attempts are 45% of the slowest searches. Hedges go to machines that may be slow themselves.
- The fetch of documents after the merge can meet a second paused node. The gateway's stage is 30% of the slowest searches.
- Hybrid ranking costs a small site about three times what the same scan costs in one process. Cold caches are our guess.
- Tied backups and slow-node avoidance need an ablation with alternated repetitions.
- A gateway needs two seconds to add processes after a step in load.

## When documents are fetched

Other sites send their released fields with their hits. Few of the own site's hits survive the merge, so the gateway fetches those
documents afterwards, by row, in one hedged request per batch. With sites 10 ms away, it starts while the farthest still search, with the hits that survive the others. They come with the scan instead for terms, filters, `group_by`, a
`timeout_ms` under 1,000, or a scan that takes more than 250 ms. A batch that still waits for a site after 250 ms fetches the documents of all own hits at once. If one of them
has changed, it repeats the scan at the own site only. A site that has waited for one of its nodes for a quarter of the timeout
repeats the other nodes' scans with their documents.
