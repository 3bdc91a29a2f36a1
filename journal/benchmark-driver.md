# Benchmark driver

**Problem.** The driver shares 32 cores with the system under test, must check every response, and needs exact
search over up to 400M documents. All figures below are single runs on a machine that other jobs had
oversubscribed (load average 14 to 126), so they are upper bounds.

## The corpus is a function

Each word is a SplitMix64 hash of (seed, site, document, position), looked up in integer Zipf tables. A
random stream per block was the obvious design, but rescoring one hit, or writing a query about one document,
would regenerate a whole block. It was not built. Floating-point `exp` for Zipf ranks was avoided because its
last bit may differ between CPUs, and sites on separate machines must agree on every text.

| Step | Cost on one core |
|---|---|
| Vocabulary and tables | 0.09 s per process |
| Documents | 109,000/s |
| Queries, in batches of 64 | 14 us each |
| Exact search, 600 queries under two versions | 56 us per document, of which encoding twice takes 39 |

The ground truth keeps only the top scores, not ids. Recall with ties needs nothing more, and a site's result
is 240 kB for any corpus size.

Query texts are distinct without coordination between load processes: each process keeps its own set, and
ends its queries with a different one of the most frequent words.

## Cost of the load

One load process against a TLS server with constant replies, 40 connection pools, writes included:

| Queries/s per process | User + system CPU per query |
|---|---|
| 1,000 (with a sampling profiler attached) | 188 + 53 us |
| 2,000 | 101 + 33 us |

The aim was 100 us, and it is missed. Most samples are in the event loop itself and in the TLS write; the
driver's own Python is a small part. The loop wakes about once per millisecond at either rate, so the first
default of 1,000 queries/s per process was a wrong guess; it is now 2,000. Timers have millisecond resolution,
which adds a median 0.7 ms to every latency. The report shows it as `send_lag`.

Responses are parsed after the window. The one exception is that hit texts are blanked on arrival: in the
`site` profile every hit carries its text, which by arithmetic would be about 30 GB over a 1,000 s window.

## Writes that overlap

Hot ids receive concurrent puts and deletes from several processes, so a document has no single expected
state. The checks use the set of states that the promises allow between a request's send and receive times.
A hit must match one of them, and a document counts against recall only when the set has one element. Random
queries rarely reach a deleted document, so sampled deletes are followed by a search for the deleted text.

## What failed

Evaluating a run over 200,000 documents took 329 CPU-seconds, where exact search explains about 11. The score
check ran its small matrix products in the main process, the only one with a BLAS thread per core. It now runs
in a single-threaded child; the same run was not evaluated again. A whole run over 40,000 documents, load and
evaluation included, then took 30 CPU-seconds.

## Does the driver see stalls?

With `max_hedges=0` on 4 sites of 8 shards, 28% to 32% of the queries were slow in the three runs inspected
(13 to 67 queries/s). Independent 1% stalls on 32 shards predict 27.5% before pauses. With the default hedges,
at 150 queries/s, p99 was 28 to 31 ms.
