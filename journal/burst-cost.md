# Bursts on one machine

This continues [exchange-cost.md](exchange-cost.md). Runs used seed 1 and conda-forge's CPython 3.13.

## Method

Whole runs differ too much to compare, so the variants took turns in one run: every process switched to the next variant each second,
and the load had one burst per second at a fixed phase. That is twice the profile's number of bursts, and a 5% higher mean rate.
*Slow* is the share of queries above 100 ms. *Cores* are those of nodes and gateways.

## What happens in a burst

Sampled every 50 ms, a slow period has 60 to 120 runnable threads, yet three to five of the 32 cores are idle and the host takes one to three.
So the machine delivers about 26 cores. No single site is the cause. In a burst at 3,300 queries/s, the median time to the minimum
coverage rose from 25 to 41 ms, that from there to the last site from 5 to 20 ms, and the later read of documents from 2 to 11 ms.
Queries from the four busiest sites, which most often need that read, were slow twice as often as the others.

The batch window was 40 ms and not its limit of 54, because the time in a node's paced socket counts as round trip.

## Feedback did not help

We expected congestion control to be the largest gain. At 3,300 queries/s, 12 bursts each:

| Variant | Slow | Cores |
|---|---|---|
| None | 5.2% | 19.9 |
| No site hedge for 30 ms after many sites were late | 4.3% | 19.8 |
| A batch waits while an earlier one lacks its coverage after 35 ms | 6.0% | 18.8 |
| Both | 6.2% | 19.6 |
| Window limit of 64 ms; of 44 ms | 5.2%; 5.6% | 19.4; 20.2 |

All of that is noise, and none was kept. A burst doubles the cost per query and leaves the cost per batch alone, so the former must fall.

## What was kept

Each row switches one change off, with the others on.

| Change | Queries/s | Cores without and with | Slow without and with |
|---|---|---|---|
| A shard's hedge carries the other shards' k-th scores | 3,700 | 17.7, 17.0 | 0.1%, 0.1% |
| Each site is asked for half of a long list | 3,700; 4,600 | 17.1, 17.0; 21.0, 20.0 | 0.2%, 0.1%; 6.8%, 2.3% |
| Documents are read from the minimum coverage on | 3,700; 4,600 | 17.0, 17.0; 20.3, 20.0 | 0.0%, 0.1%; 5.2%, 2.3% |

- **Floors within a site.** One shard has a low k-th score, so its hedge probed more than a scan of all eight: 2.7 ms against 1.1 ms. Nearly every
  batch waits for such a hedge at some site. Unlike [floors between sites](score-floors.md), these are true bounds and disclose nothing.
- **Half a list.** The site with the most hits in a top 100 had a median of 12, and 43 and 52 at the 97th and 99th percentiles. So about 1.3% of the
  long queries are repeated. Where cases cluster at one bank, the gateway sees that and asks for whole lists.

The first version repeated every halved query after 0.4 s without an answer. A review showed that sites which take 0.6 s then missed both attempts,
and that neither attempt lasted long enough to mark a silent site as unresponsive. Now only an exhausted query is repeated early. A site also probes
less for a shorter list; recall@100 was 0.9988 before and 0.9983 after.

Heaps were compared between thirds of the sites, each relative to its CPU time before the change:

| Heap | Gateways | First nodes | Other nodes | Memory of a node |
|---|---|---|---|---|
| mimalloc for Python | 0% | +4% | -5% | 71 MB against 61 |
| The same with huge pages, for `malloc` too | -10% | -6% | -5% | 102 MB |

The launcher uses the second. Generated units do not, because they cannot know the interpreter's version, and a machine with a few servers
has warm TLBs. Before 3.13 only `malloc` gets huge pages, which was not measured.

Not measured alone: a backfill spread over 105 s instead of 85, jobs of 512 rows instead of 256, and checking only the structure of a node's own hit
blocks, whose full validation had taken 0.13 cores.

## Considered and not built

| Option | Estimate from the profile, at 3,000 queries/s | Why not |
|---|---|---|
| A second HTTP parser for searches | 0.6 cores | Two parsers on one connection can disagree about where a request ends |
| Compiling the message path with mypyc, whose code all processes would share | 2 cores | Compiled classes refuse the tests' substitutes, so the tested code would not be the running code |
| Hedging a stalled shard on the same node | 0.4 cores | It would hide the injected stall, but no real one |

## Runs with a migration

| State | Queries/s | p50 / p99, ms | Around the cutover | Misses | CPU ms per query |
|---|---|---|---|---|---|
| Before, beside up to four cores of tests and 12 s of profiling | 3,000 | 61 / 489 | 105 | 984 | 7.1 |
| All changes | 3,000 | 53 / 81 | 78 | 0 | 6.1 |

The reported runs used seed 5, in this order. The host was faster than before: the commit before these changes had
a p99 of 90 ms at 3,000 queries/s without a migration, against 113 two days earlier. So part of the rise from 2,200 queries/s is the host's; the two
commits were not alternated on this machine.

| Commit | Queries/s | p50 / p99, ms | Around the cutover | CPU ms per query | Heap, GB |
|---|---|---|---|---|---|
| 10bbd08 | 3,000 | 52 / 76 | 222 | 5.1 | 38 |
| 10bbd08 | 3,500 | 52 / 75 | 84 | 4.7 | 37 |
| 10bbd08, partly beside three cores of niced tests | 4,000 | 52 / 76 | 112 | 4.4 | 37 |
| 8f43377, after a restart | 3,000 | 53 / 76 | 77 | 5.7 | 25 |
| 8f43377 | 4,500 | 54 / 101 | 141 | 4.6 | |

The runs without a migration in [machine-profile-0.1.0.md](machine-profile-0.1.0.md) are from 10bbd08, except that of 100 s with pauses. A warm-up at 1,500 queries/s had 55 / 74 ms.

The spikes at the cutover and after a restart are explained in [cutover-latency.md](cutover-latency.md).
