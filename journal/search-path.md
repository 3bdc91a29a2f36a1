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

## The rules as implemented

### Admission

A gateway answers 429 when searches queue. If the wait at the nodes and the gateway stays above 50 ms for 250 ms (3 s for 15 s with exact searches),
it [lowers its concurrency limit](load-shedding.md#the-admission-controller) until the queue is gone. Latency alone refuses nothing, and neither does a queue at a site
that the minimum coverage can do without, or the queue of a single burst.

The limit stays between 8 (3 for long searches) and 4,096 (256 for exact ones), and each site filter has a further one.
Of a sudden burst, 256 searches are admitted per 250 ms, or six times the previous concurrency. A user who has less than an equal share of the
running searches is admitted beyond these limits. For admission, a query above 2,048 characters counts as long, and identifiers do not count.

| Resource of a gateway process | Rule | 429 |
|---|---|---|
| Bodies above 32 KiB | 128 MiB in all. A user holds no more than stays free. | At once |
| The event loop | 16 searches start per turn, or one with a query above 2,048 characters or with terms and a filter above 1 KiB. Users take turns. | If the wait would take a quarter of the timeout, or if half of it has passed before the fan-out |
| A transformer or frozen backbone | Four calls of up to 2,048 characters, and one for a longer query. Users take turns. | At once if an earlier search of the user has waited for a tenth of the timeout; otherwise after 70% of it |

During an overload, single searches are refused as soon as they are read, with the usual audit record.

### Batching

A batch costs a message per site. So batches leave at least [one interval](batch-interval.md) apart, which follows the CPU time of sending, and the wait for event loops and the encoder.
A query that arrives after that interval leaves at once, and none waits for more than 5% of
its timeout. A batch has up to 64 queries and 2,000 hits, with equal options and similar deadlines. A query with a phrase,
`group_by`, k above 250 or many identifiers has a batch of its own, so it can neither delay nor fail another.

### Scans

A node plans each search from a snapshot of its rollout record, policy, indexes and live rows, and checks its replicas' leases every time.
It predicts a scan's time from k and the query's length, and runs it on the event loop if that is under 0.2 ms per query and [the loop is mostly idle](node-loop-time.md), and otherwise in a thread.
A scan that exceeds [its stage's limit](scan-scheduling.md#stages-and-threads) restarts in a later stage; the last one stops it after twice the timeout.

Threads are shared by weighted fair queueing: equally among sites, and for long and exact searches among a site's users. A cheaper scan overtakes another user's running
one, and equal scans run in sequence. A user's further long scan first gets 4 ms, so a cheap one overtakes that user's queued ones. A scan is refused once it has waited for a quarter of its timeout; a long or exact one only if less than four times its
expected time then remains. During a backlog, a scan that is expected to wait that long is refused at once. So are a site's scans beyond 1,024, and the requests beyond 128 in one turn of the event loop.

### Stalls

Requests rotate over a site's nodes. A node is skipped while it is slower than its peers or *catches up*: it was disconnected, a replica lags or lacks vectors,
or most of its rows are not indexed. It is still asked when no other answers. A stall is hidden by a further attempt, and the losing attempt is cancelled.

| Further attempt | Sent |
|---|---|
| Shard hedge | By a node to a peer, when a scan takes more than about twice the usual time |
| Site hedge | By a gateway to another node, when a site is that late and its node reports no progress |
| Backup | By a gateway with the first request, to a second node of a distant site. It runs only if the first node stalls, so a stall costs no second wide-area round trip. |
| Failover | After an error, or 300 ms without any message |

`max_hedges` (0 to 2, default 2) applies to nodes and gateways, and hedges are limited to a quarter of a route's requests. An overloaded gateway sends no backups.
Long searches wait five times as long for a hedge, and exact ones 2 s. The [journal](search-fan-out.md#routing-and-hedge-delays) has the exact delays.

A replica without a read lease is skipped; if no other can answer, it first confirms its log with a peer. A site whose nodes refuse
connections is listed as missing at once. A search treats a site as unresponsive once it or another search has waited in vain for three quarters
of its own timeout, and at least 600 ms. It then waits only a tenth of its timeout, unless its minimum coverage depends on that site. Only an answered search ends that state; a version probe does not.
A gateway whose event loop lags stops waiting for such a dispensable site up to a quarter of the timeout early.
A long or exact search keeps waiting for a slow site, unless its nodes ignore pings or it is unresponsive to short searches meanwhile.

### Documents

Other sites send their released fields with their hits. Few of the own site's hits survive the merge, so the gateway fetches those documents by row, in one hedged request per batch.
They come with the scan instead for terms, filters, `group_by`, a `timeout_ms` under 1,000, or a scan that takes more than 250 ms.
When a site or node is late, the documents are [fetched early](#when-documents-are-fetched).

A reply has room for about 4 MiB of documents for each of its two lists of hits. A query that needs more, or whose hit was overwritten or deleted before the fetch, is
repeated alone, with the documents in the scan and room for the [response limit](../docs/reference/api.md#limits). A repetition counts against quotas and is audited.
Grouped hits beyond that room carry only their `case_id`, and the gateway fetches the documents of its own site's winners.

### Versions

Every request names the version and its digest, and a replica serves exactly that or refuses. A site that has retired the version
replies with the newer signed record; the gateway adopts it and repeats the query. A response under a new version is held until
[enough sites have retired the old one](../docs/internals/versions.md). Sites outside a site filter, and all sites for `/v1/status`, get a version probe: a batch without
queries, which only shard 0 answers.
