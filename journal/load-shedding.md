# Load shedding at the gateway

## Problem

At twice its peak rate the system must keep its goodput and recover unaided, yet a 200 ms stall must shed nothing.
The gateway limits concurrent searches, and moves the limit with the time that batches take to reach the minimum
coverage.

## Measurement

Three sites with 50,000 documents each; all nine nodes pinned to two cores of a shared machine; one open-loop client
with 800 connections. Single runs, with a load average of about 65 during the first and 43 during the second, so
part of the difference is the machine.

| Controller | Complete answers per second at 1,000 offered | At 2,000 | At 3,000 |
|---|---|---|---|
| First version | 64 | 107 | 125 |
| Present | 953 | 1,203 | 1,138 |

The present one gave 2.4% partial answers at 2,000, and 1.7% partial answers and 0.9% 503s at 3,000. It refused
nothing at 200 queries/s directly afterwards. Its client-side latency under overload was far above the 150 ms
target (median 0.6 s at 2,000), which includes the wait for one of the client's connections; the gateway's share
was not measured separately.

## What was wrong in the first version

It passed a single-queue simulation and collapsed on the cluster, where admitted queries timed out. These four
changes were made together, so their separate gains are not known.

- It judged an interval by its minimum delay, as CoDel does. With several nodes per site, the minimum follows the
  least loaded one. It now uses the median.
- Its limit started at 4,096, so the queues held seconds of work before it reacted. An unused limit now stays at
  256, or six times the actual concurrency.
- It cut the limit by at most half per interval. It now cuts in proportion to the delay.
- A batch that missed the minimum coverage gave no sample, so a collapse could look like idleness and reset the
  limit. Such a batch now reports its deadline, if a node that it waited for was still sending. A paused site is
  silent, so its queries still get 503 `insufficient_coverage` and not 429.

## Forty gateways

On the `machine` profile, a step from 1,800 to 3,600 queries/s shed nothing. Each gateway had far fewer than 256 searches in progress, and
the shared nodes queued instead: 820 answers per second came within 100 ms, the slowest took 2 s, and 87 queries timed out.

A limit on latency alone would refuse searches whenever sites are slow or distant, which shedding cannot cure. So `search/surges.py` needs
both late searches and a rise of the gateway's own rate, and it admits or refuses the searches of 10 ms together, because their cost is per batch.

| Step, queries/s | Refused | Complete answers per second | Within 100 ms | Recovery |
|---|---|---|---|---|
| 2,200 to 4,400 | 11,245 | 3,367 | 2,654 | 3 s |
| 3,000 to 6,000 | 28,953 | 3,155 | 1,732 | 4 s |

The earlier figure is from another commit and an earlier driver, which closed a connection whenever a queued request expired, so the limiter's
own gain is not isolated. It does nothing against an overload that builds up slowly, or in a gateway's first 4 s; the concurrency limit remains for those.

## At 4,500 queries/s

The reported series (seed 6, commit 86cc78b) ended with a step from 4,500 to 9,000 queries/s, shortly after a restart, and **it did not recover**. Of 204,484 queries, 57,521 were
misses, of which 1,050 had no response. But the run was late from its first second: its median was 260 ms after 3 s, long before the step, and it fell to 74 ms only 14 s after the step had
ended. Without 4 s of timely searches the rate limit does not arm, so only the concurrency limit acted. Site hedges were 11% of the requests, against 1% otherwise.

We suspected the restart, or an overloaded state that sustains itself, and tested both on a new cluster with seed 1.

| Run | Complete answers per second | Within 100 ms | Recovery |
|---|---|---|---|
| Seed 6, already saturated before the step | 3,761 | 1 | **None in 15 s** |
| Seed 1 | 5,999 | 4,049 | 1 s |
| Seed 1, after a restart | 6,378 | 4,776 | 1 s |
| Seed 1, with 12 competing processes until 3 s into the step | 5,822 | 2 | 3 s |

- Without a restart, and directly after the same kill run and restart, the base rate had a p99 near 75 ms with 13 idle cores, and recovery took 1 s.
- With 12 memory-copying processes from second 1 to 13, the base rate looked like the failed run: medians of 150 to 470 ms, 7% hedges, and about 4,000 answers per second early in the step.
  The median was back at 53 ms in the first second after the step. So that state does not sustain itself once the cores are there.

That leaves a shortage of CPU as the likely cause. The host is shared, and 2.7 stolen cores raised the servers' own CPU time by 15% in one of these runs. The failed run recorded no steal time, so
this is not proven. No shedding could meet the recovery rule in such a run, because it requires the whole base rate within 100 ms.

## The admission controller

A search is admitted before its query, terms and filter are parsed. For admission, a query above 2,048 characters counts as long,
and identifiers do not count.

Nodes report how long each batch waited for their event loop and scan threads, also between time slices. When that delay, plus the
wait for the gateway's event loop and encoder, stays
above 50 ms for 250 ms, the gateway lowers its concurrency limit until the queue is gone, and answers 429 beyond it. For exact
searches these times are 3 s and 15 s. Latency alone refuses nothing, and neither does a queue at a site that the minimum
coverage can do without, or the queue of a single burst, such as one batch request at an idle gateway.
A required site's refusal of a long search with at least the default timeout halves the limit of long searches, at most every 250 ms.
Searches with a site filter have a further limit for each set of sites.

The limit stays between 8 (3 for long searches) and 4,096 (256 for exact ones). After a second without a queue it is lifted, or
doubled if it still refuses searches. It is also lifted after 250 ms without a running search (15 s for exact ones).
Of a sudden burst, 256 searches are admitted per 250 ms, or six times the previous concurrency.
A user who has less than an equal share of the running searches is admitted beyond these limits.

TLS handshakes run in two threads.
