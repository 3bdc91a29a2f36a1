# Bounding the extra load on a queueing site

## Problem

[At 400M documents](the-400m-proof.md), 3,000 queries/s missed 0.51% of the searches with half of the CPU idle, and 336 of one run's 361 misses fell in one second.
Two nodes of some replica set are paused together 1.7% of the time. The third then queues, every search waits for it, and each of 86 gateway processes and 120 clients hedges by itself. Their hedges keep the site queueing after the pauses.

**The limit.** A pause makes the requests that are on their way to that node useless: those of one round trip and one hedge delay, about 40 ms. Only these need a hedge, and no search needs a second gateway.
Pauses of 1% therefore call for well under 1% of site hedges. Delayed scans and stolen time raise that to the 2.5% of light load. c35c0dfc, with the rules of 0.2.0, sent 31% to 40% over whole runs of the benchmark below, and 10% more searches.

## Two tools

**`benchmarks.site_collapse`** puts real gateways and the driver's hedging clients before one real site and stub sites, and overlaps the pauses of two nodes every 4 s. The figures here are from four cores of a machine with a load of 30 to 60:

```sh
python -m benchmarks.site_collapse --sites 10 --banks 6 --node-cores 1 --competitors 6 --stub-processes 1 --clients 1 --documents 5000 --rates 600
```

Busy processes on the nodes' core keep one node from carrying the site. With up to three of them, c35c0dfc had a p99 of 69 to 252 ms and no miss; five gave 788 ms and 0.75% misses.
**No run on 32 cores gave a figure.** One attempt waited for the gateways' metrics, and in another every search failed, probably because six stub processes cannot answer for 39 sites. The defaults, with a stub process per site, have not run.

**`benchmarks.simulation`** is new: a port of the rules to C++, with bursts, clients, gateway CPU and the real layout. Its CPU costs and stolen intervals were fitted to the first runs of 0.2.0. Eight seeds of 15 s, p50 / p99 in ms:

| Queries/s | Measured | The [earlier simulation](second-attempts.md#the-simulation), now in `benchmarks/alternatives/` | New, with the rules of 0.2.0 |
|---|---|---|---|
| 300 | 53 / 87 | 44 / 78, sites only | 50 / 85 |
| 1,000 | 57 / 108 | 51 / 98, sites only | 59 / 117 |
| 3,000 | 86 to 94 / 314 to 500; 0.2% to 0.8% misses | 197 / -; 11% misses | 89 / 288 to -, by seed; 1.8% misses |

It overstates collapses, and omits admission. At 3,000 queries/s a few pauses decide its p99, so differences under 20 ms are noise. Being a port, it must be changed with the rules.

## Changes

### Two slow replies postpone a route's hedges

A gateway already withheld a hedge if the other nodes were as slow. It judged that by averages that need dozens of replies, while most gateway processes get 20 per second from a site. So the rule worked only after the collapse.
Now the faster of the latest two replies counts in full, for 0.3 s. Every caller learns of a backlog within two replies, and of its end with one, however many callers there are. It needs no message, so it also protects nodes of 0.2.0.

The first version used the latest reply alone. That is mostly stolen time, and raised the simulated p99 at 300 queries/s from 89 to 93 ms. With two replies it is 90.

### Failovers have their own budget

A refusal follows a backlog, whose hedges had used the tokens that the failover needed.

### The SDK

Its rule had two effects, which the simulation separates. With a batch interval that follows the slowest site, in a migration:

| The client | p99 at 300 queries/s | At 3,000 | Batches per search at 3,000 |
|---|---|---|---|
| Hedges and changes gateways, as in 0.2.0 | 94 | 260 | 0.45 |
| Only changes gateways | 97 | 208 | 0.44 |
| Only hedges, one at a time | 100 | 205 | 0.36 |
| Does neither | 100 | 177 | 0.34 |

So hedges gain nothing at light load, where leaving a gateway with stolen time does, and both cost at the peak. Even 2.4% more searches hurt, because they arrive together, at gateways that have no other search to batch them with.

- A hedge waits for twice the 95th percentile. A factor of 1.5 still coincided with the sites' backlogs.
- A client sends one hedge per delay until one has won. A denied search asks again. The first version [had a fault](bugs/failed-hedge-blocks-other-hedges.md).
- It leaves a gateway when the latency minus `took_ms` exceeds its recent minimum by a third of the median latency, and by 12.5 ms. That time excludes the sites.

**The cost is a paused gateway.** With `gateway_load --rates 150 --sites 10 --gateways 2 --gateway-pauses 0.05 --duration 20 --no-pinning --stub-processes 1`, alternated, p99 rose from 93, 105 and 46 ms to 253, 131 and 153.

### A node serves the backlog of a pause

It refused the requests beyond 128 in one turn, which take it about 30 ms. Shorter turns now save up a limit of 512; a standing queue [still gets 128](search-path.md#a-site-collapsed-after-losing-a-node).
**No run shows a gain beyond noise.** It was adopted on an argument: with one node dead, the refusals of the busy survivor fail over to the paused one, which then refuses them too.
The benchmark's rates seldom reach 128. With `--kill-node --competitors 3`, p99 was 227, 364 and 293 ms with the old limit, and 258 and 316 with the new one. A third run of the new one missed 1.15%, while its nodes needed 1.5 times the CPU time. c35c0dfc had 638 ms and 0.07%.

## Each change by itself

Simulated, at 3,000 queries/s, with the CPU costs of 0.2.0:

| Rules | p50 / p99, ms | Misses |
|---|---|---|
| 0.2.0 | 89 / - | 1.77% |
| With two slow replies | 86 / 383 | 0.01% |
| With the failovers' budget | 90 / - | 1.13% |
| With the SDK's rules | 87 / 544 | 0.37% |
| With the limit of 512 | 91 / - | 1.54% |
| **All, and the [batch interval](batch-interval.md)** | **75 / 171** | 0 |
| All but two slow replies | 76 / 324 | 0.01% |
| All but the SDK's rules | 78 / 241 | 0 |

At 300 queries/s, all together give 50 / 86 instead of 50 / 85. The rules were chosen on these seeds. Sixteen others gave 73 / 155 and 51 / 88 in a migration, with 15% less CPU time in event loops assumed at the peak.

On real processes, alternated, with three pauses per run:

| Code | p99, ms | Misses, % | Site hedges, % | The SDK's hedges, % |
|---|---|---|---|---|
| c35c0dfc | 618, -, -, 468 | 0.01, 1.66, 3.17, 0 | 31 to 40 | 10 to 11 |
| With two slow replies and the failovers' budget | 429, 600, 1,026 | 0, 0, 0.91 | 22 to 28 | 10 to 11 |
| With the SDK's rules | 573, 248, 206 | 0 | 19 to 24 | 0.5 to 1.0 |
| With small fixed budgets: 8 saved site hedges and a ratio of 0.1; an SDK that waits 250 ms and saves 10 | 149, 155, 158 | 0 | 9 to 17 | Up to 0.2 |
| b4aa63d3 without those first three changes | 672, 308, - | 0.07, 0, 1.06 | 21 to 36 | 9 to 10 |
| **b4aa63d3** | **195, 182, 195** | 0 | 15 to 21 | 0.2 to 0.6 |
| b4aa63d3 with the small budget of site hedges, afterwards | 395, 226, 158 | 0 | 11 to 15 | 0.3 to 0.8 |

**The two tools disagree on the order.** With twelve gateways and six clients, the SDK's hedges matter most, the site rule alone gains little, and the fixed budgets are best.
Those were not adopted. Their sum grows with the number of gateways, the site budget adds nothing to the adopted rules in either tool (162 instead of 155 ms simulated), and a client that waits 250 ms seldom leaves a gateway with stolen time, which is worth 6 ms of the simulated p99 at light load.

## What did not pay

Simulated on top of the adopted rules or an earlier form of them, so compare within a row. The options of the first three remain in `options.h`.

| Rule | At 300 queries/s | At 3,000 | |
|---|---|---|---|
| Backups start at once at a node that is under 25% busy | 51 / 93 becomes 48 / 92 | No change | A quarter more CPU time at the nodes, which [hurts sites that share cores](second-attempts.md#what-did-not-pay) |
| Routing counts a node's excess round trip | 88 becomes 89 | 155 becomes 162 | It gained 2 ms on the first eight seeds |
| No backup after two slow replies | 88 becomes 89 | 155 becomes 153 | |
| No backups | Not run | A quarter of the searches over 100 ms instead of a fifth; 8% less CPU time | So they pay at the peak too. Only at the farthest sites: 83 / 177 becomes 85 / 186. |
| Hedges after 1.5 service times instead of 2 | 89 becomes 88 | One seed collapsed to 447 ms | At the peak, tried only together with the excess round trip, fewer backups, and a reported lag instead of two replies |
| A slow reply counts twice as much | 93 becomes 105 | 174 becomes 164 | |
| A node with a lag of 10 ms drops hedges; or a busy one holds them while the first node is alive | Not run | 237 becomes 192; or 202 | One seed decides most of it, and other rules reached as much. They need a new field, and the message has been paid for. |
| No hedge to a node that is silent itself | Not run | Alone: 0.23% misses | Nothing beside the adopted rule. A cancelled call leaves a node silent, so an idle gateway would stop hedging. |
| The SDK hedges only if its gateway has answered nothing meanwhile | 94 | 215 | A slow site silences the gateway too |
| The SDK changes gateways only after a hedge has won clearly | 92 becomes 94 | 225 becomes 255 | The sites' randomness lets hedges win |

**Wrong guess:** that a bound which ignores the number of gateways must be at the node. Feedback in the replies is such a bound, for all but the first round trips.

## Open

- A site hedge still repeats the scans of all replica sets, and the first two replies of a backlog come too late for the requests before them. Site hedges reach the number of first attempts in the worst 100 ms.
- The slowest simulated searches wait for a set with two machines that lose 35% or more while the third is paused. Only cheaper exchanges help there.
- Twice the peak rate was not run with these rules on one machine.
