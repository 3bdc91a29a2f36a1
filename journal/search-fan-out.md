# Batches as the unit of fan-out, and hedging them

## Problem

3,000 queries/s over 40 sites is 120,000 site exchanges per second if each query travels alone. With 320 shards
that each stall 1% of the time, 96% of queries meet a stall unless it is hedged.

## Choice

The batch is the unit of everything: one encoding, one serialisation, one timer, one hedge decision per site. Hits
stay in binary blocks until the final selection. One I/O-free class, `Fanout`, hedges both levels; its units are
sites at the gateway and shards at the node. A node that hosts every shard, with leases and a short scan, skips it
and replies inside the receive callback.

All figures are from a shared 32-core AMD EPYC machine whose load average was between 40 and 160. Latencies are
therefore inflated, and each is a single run.

## Cost at the gateway

CPU per batch from `SearchEngine.search` to the selected hits, with a fake transport and encoder, k=10, best of
five runs of 300 batches:

| Sites | Queries per batch | CPU per batch | Per query |
|---|---|---|---|
| 1 | 1 | 81 us | 81 us |
| 40 | 1 | 314 us | 314 us |
| 1 | 16 | 284 us | 18 us |
| 40 | 16 | 874 us | 55 us |

So a site adds 6 us to a batch of one, before the transport's own cost.

On a real cluster (3 sites x 8 shards x 3 replicas, 50,000 documents each, 1% stalls, one gateway), CPU per query
fell with the batch size. The figures include the processes' idle work, which is much of the first row.

| Queries/s | Queries per batch | Gateways | Nodes |
|---|---|---|---|
| 100 | 1.2 | 1,708 us | 7,263 us |
| 500 | 5.0 | 633 us | 2,918 us |
| 1,500 | 28 | 335 us | 1,589 us |

## Hedges

The same cluster, 100 queries/s for 12 s, `TENBRIDGE_STALL_FRACTION=0.01`:

| `max_hedges` | Over 200 ms | p99 | Hedged shard scans at one site | Site hedges |
|---|---|---|---|---|
| 0 | 22% | 214 ms | 0 | 0 |
| 1 | 0 | 44 ms | 0.9% | 0.4% |
| 2 | 0 | 36 ms | 0.9% | 0.9% |

With 24 shards this cannot separate one hedge from two; the case for two is arithmetic for 320 shards. Fixed
delays were not measured against the adaptive allowance.

**A wrong first version: a budget of batches.** Each route could save up 100 hedges, whatever the batch size. When
the machine was starved of CPU, batches grew, nodes hedged them to equally starved peers, and 25,112 of 44,752 scans
(56%) were hedges. The budget now counts queries, 256 deep. In later overloaded runs, hedges were 2% to 5% of
the scans.

**Silent nodes need a ping.** A node leaves the rotation when it is silent with a request outstanding. The hedge
that wins cancels that request, so the node would never speak again. It gets one ping instead of a trial query,
which would cost a user the hedge delay.

**A paused site.** Waiting for it costs every query its whole timeout. It is now marked after 600 ms and given a
tenth of the timeout. With one of three sites paused, p50 was 105 ms and the maximum 121 ms. Two seconds after it
resumed, every response was complete.

With 8 nodes per site at 60 queries/s, a cutover (696 queries, maximum 113 ms) and a killed plus a paused node
(463 queries, maximum 94 ms) gave no error and no partial response.

## Routing and hedge delays

Requests rotate over a site's nodes. A node is skipped while its recent latency, or the age of its oldest unanswered request,
exceeds the site's typical service time by a quarter and 1 ms. It is also skipped while it *catches up*: it was disconnected, a replica lags or lacks vectors,
or most of its rows are not indexed. That ends once at most 65,536 rows lack a vector segment, and 16,384 a term segment. A skipped node is pinged, and is still asked when no other answers.
A node scans its own replicas unless its recent latency exceeds the delay of a shard hedge.
A node that returns or joins gets one in 17 of its turns, and all after eight prompt replies.

| Further attempt | Sent | Runs |
|---|---|---|
| Shard hedge, by a node | After the round trip, 3 ms and twice the typical service time, and not before twice its own scan's queueing delay and CPU time. If that scan has not reached a queue, after 1 ms. | At once |
| Backup, by a gateway | With the first request, to a second node of a distant site, unless that node's service time exceeds the round trip | Unless the first node answers, or reports a long scan, within a hedge delay and an audit write. A node without an idle scan thread postpones it while the first node answers other searches. |
| Site hedge, by a gateway | After the round trip, 6 ms and twice the typical service time, and once the site is twice as late as the batch's median site. Not while its node reports progress, which it does for a scan of over 3 ms that gets half a core. | At once |
| Failover | After an error, or 300 ms without any message | At once |

A site is distant if its round trip exceeds 10 ms and half of the longest one. So a stall there costs a local delay, not a
second wide-area round trip. An overloaded gateway sends no backups. `max_hedges` (0 to 2, default 2) applies to both levels, and hedges are limited to a quarter of a route's
requests; half of the saved budget is reserved for requests that stay late. None goes to nodes that have recently been as slow. Losing attempts are cancelled. Long searches wait five times as long for a hedge, and exact ones 2 s.
