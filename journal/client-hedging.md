# Hedging a search to a second gateway

A paused gateway keeps its connections open, so the SDK failed over only at its timeout: 5 s.

Indicative figures: one local site with two gateways, on a machine with a load of about 30 on 32 cores. After 200
searches, the preferred gateway got SIGSTOP before the next search.

| Client | Hedges | Median of the 200 | Hedges among them | Search at the paused gateway |
|---|---|---|---|---|
| `Client` | Denied | 17.5 ms | 0 | 5,056 ms |
| `Client` | Allowed | 18.4 ms | 0 | 136, 80, 124 ms |
| `AsyncClient` | Denied | 18.5 ms | 0 | 5,094 ms |
| `AsyncClient` | Allowed | 20.0 ms | 2 | 103, 95, 112 ms |

Not built:

- A hedge at the 95th percentile. It duplicates one healthy search in twenty, and every duplicate is audited and
  charged to a quota at each site. 1.5 times the 90th percentile leaves a narrow distribution alone.
- A thread pool for the synchronous client. Its threads are joined at exit, so a command would still wait for the
  paused gateway. Each attempt gets a daemon thread instead. The first needs one too, because the caller must be able to
  return while it blocks. A client with one URL starts no thread.

## The rule

This was the rule of 0.2.0. [The present one](bounded-amplification.md#the-sdk) hedges later, and less.

With several URLs, `search` is *hedged*: if a gateway takes longer than 95% of the client's last 100 searches, and 1.5 times their median
(at least 25 ms; 0.5 s for the first search), the next gateway of the client's own random cycle is asked too, and the first answer is returned. Later searches go to that gateway,
unless it has been silent since it was late itself; other calls follow once it has answered.
A client hedges at most one search in ten, after a burst of ten. Both requests are audited and count against quotas.
`AsyncClient` closes the slower request's connection; `Client` lets it finish in a background thread. Exact searches and
`search_batch` are not hedged.

## Leaving a slow gateway

At 400M documents, most of the slowest 1% of the searches waited for their own gateway, and the driver had only one. It now uses the SDK's `ServerOrder` and `SearchHedger`. That showed three faults of a busy client:

| Fault | Change |
|---|---|
| New searches went to a paused gateway until a hedge had won, and any older answer moved them back | They move when a search is late. A gateway that has been silent since it was late gets none. Calls without a hedge follow only after an answer, since a silent gateway would cost them a timeout. |
| A slow gateway raised the 90th percentile, so it caused no hedge and kept its searches | The delay is the 95th percentile, and at least 1.5 times the median. The median spares a narrow distribution, which was the objection above. |
| Ten saved hedges were fewer than the searches in flight | A client starts with ten, and saves up to 100. |

Searches stay with one gateway at a time. Alternating would halve the batches, and each batch costs an exchange at every site.

[The same harness](search-tail.md#method), with stalls at 40 sites and 250 queries/s, at f607da68. Pauses last 200 ms, and take 3% of each gateway's time, so that a run of 30 s has several. The three changes were not measured separately.

| Gateways | Their pauses | p50, ms | p99, ms | Extra searches |
|---|---|---|---|---|
| 1 | No | 50, 50, 50 | 72, 67, 66 | |
| 2 | No | 50, 50, 50 | 67, 68, 72 | 0.2%, 0.5%, 0.7% |
| 1 | Yes | 50, 51, 50 | 246, 259, 220 | |
| 2 | Yes | 50, 50, 50 | 133, 132, 126 | 2.5%, 3.5%, 2.6% |

A hedged search takes 2.5 times the median, so it misses 100 ms. By calculation, a pause costs the searches of 75 ms instead of 250, and p99 holds while a gateway is paused for up to about 2% of the time.
A busy client could notice the silence sooner, and hedge all its searches at once. That was not built: it would not help an analyst with one search.

## Clients that move together

One site with five gateways had a p99 of 270 to 340 ms at 1,000 queries/s, with a third of a core used per gateway and a p99 of 30 ms at its nodes. CPU time by the second showed why: 125% at one gateway and 9% at the others, and a different one each second.
Every client left a late gateway for the next URL. Clients that had met once therefore stayed together, until all searches were in one group.

Each client now has its own random cycle for searches. It still starts at the first URL, and other calls keep the listed order. With two gateways nothing changes. Spreading each client's searches would also end the herd, but shrinks the batches.

Three nodes, 300,000 documents and the driver's four clients, at 1,000 queries/s. Three alternated runs of 15 s on a 32-core machine with a load of about 20:

| | p50, ms | p99, ms | Gateways' cores |
|---|---|---|---|
| One order | 31, 21, 42 | 151, 146, 288 | 1.9, 2.0, 1.9 |
| Own cycles | 29, 11, 15 | 175, 79, 168 | 2.4, 2.4, 2.4 |

The first pair shows no gain at p99. More gateways at work send smaller batches, which cost a fifth more CPU.
