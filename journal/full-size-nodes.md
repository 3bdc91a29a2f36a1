# Builds and the scan's tail at 10M documents

**Problem.** The [recall fixes](bugs/recall-on-templated-text.md), new term keys and a changed write path had not run on a full node of the synthetic corpus. A load and its migrations take most of a run at 400M documents,
and a search waits for the slowest of 58 scans, so both a slower build and a heavier tail would count.

**Method.** Four cores of a shared Emerald Rapids virtual machine, with AVX-512. `benchmarks.index.scan` made the sites, and its imitation of the product's rounds their models. Searches alternated, and count with the median of three runs.
Builds and loads are single runs unless a cell has two, and equal runs differ by about 10%.

## What had changed since 0.2.0

| CPU µs per document | 0.2.0 | c35c0dfc | Now |
|---|---|---|---|
| Segment build, 10M | 36.1 | 40.8 | 26.9, 24.2 |
| Term index, 10M | 19.5 | 21.7 | Unchanged |
| A real node's process in a load of 2M | 58.5 | 64.5 | |
| Three replicas' processes in loads of 0.4M and 0.6M | 138, 137 | | 148, 127 |
| A real worker in a migration of 2M | 65 | 76 | |

A real node of 2M documents had the same disk use in both releases: 1,220 bytes per document, 1,555 with two versions, and 0.4 GB of log and models. Samples every 0.5 s found no higher peak.
Its heap was 0.73 GB in both, and 1.4 GB at the peak with the worker and the gateway. By extrapolation, 11M documents need 17.5 GB of disk, and 0.6 GB for each running merge of terms.

## The build

Each change leaves the segment's file byte for byte as it was.

| Change | Cause | Before | After | Roofline |
|---|---|---|---|---|
| Calibration's exact search finds by a matrix product the queries that a batch of rows can enter, and only those score it | The new groups nearly doubled its queries, and each score ended in a horizontal sum | 11 µs per row | 2.6 | 1,400 queries of 8 multiplications of a register, two per cycle: 2.2 at 2.5 GHz |
| The AVX-512 assignment unpacks centroids once for 64 rows, and stores no score | Nearly half of its vector instructions were not products | 22 µs per assignment | 13 | 24,576 lists of two products, two per cycle: 9.8 |
| The build's threads write sketches and postings | Peers help only with the assignment, so these were serial | 16.9 s | 4.7 | 4.2 on four cores |

On 2M documents of real text, the first two together lowered a build from 102 to 73 core-seconds, and all three from 34 to 25 s. The assignment gains 1.3 to 1.7 times at 128 to 1,024 dimensions, and nothing with AVX2.
With only 32 queries, the matrix product gains 10% to 20%, so fewer do not use it. The threads cost up to 100 MB more at the peak, by calculation.

Of the remaining 72 s at 10M without peers, 46 are the assignment, and 9 the serial steps of training.

## The tail

**Wrong guess:** that a rare term with a frequent word still takes [45 to 55 ms](where-the-time-goes.md#what-stands-in-the-way). That was before the [sketches](vector-sketches.md).
These are 9,000 queries of the load generator's first three processes, with sources at all 40 sites, on 10M synthetic documents.

| Mean / p99 / p99.9, CPU ms | 0.2.0 | c35c0dfc |
|---|---|---|
| Short | 0.55 / 1.6 / 4.3 | 0.56 / 1.9 / 4.4 |
| Long | 0.98 / 2.0 / 2.4 | 1.13 / 2.5 / 3.0 |
| Identifier | 0.80 / 7.5 / 9.6 | 0.89 / 9.1 / 10.1 |
| The mix | 0.60 / 1.8 / 5.5 | 0.63 / 2.2 / 6.5 |

Load process p ends each query with the word of frequency rank p, and later words are less often [omitted](omitted-terms.md). So twelve processes have a mean of 0.72 ms, where their first three have 0.58.

The costliest 2% of twelve processes' queries took 3.4 ms on average, and 9% of all time. The slowest have rare terms beside frequent words. They read up to 200,000 sketches, and search vectors at up to three limits.
About a quarter are long queries, whose estimated bound is confirmed by a complete search.

| Variant | Mean ms of those 240 | Kept |
|---|---|---|
| Unchanged | 3.37 | |
| Start at the deepest limit that the predicted saving pays for | 3.49 | No |
| Limits grow eight times instead of four | 3.32 | No |
| No predicted saving in the first 3% of the rows | 3.43 | No |
| **Confirm an estimate with 40 hits instead of k** | 3.35; the long ones 2.09 instead of 2.31 | Yes |

Any complete search gives a valid bound. One for k hits now follows only if a row without terms can be a hit, or if a lower bound pays. On other query seeds, as mean / p99 ms:

| | Before | After | Recall of both |
|---|---|---|---|
| Text 2M, long | 3.15 / 10.1 | 2.61 / 6.7 | 0.9991 |
| Text 2M, k=1,000 | 3.89 / 17.9 | 3.21 / 7.6 | 0.9998 |
| Notes 1M, long | 1.56 / 2.4 | 1.43 / 2.2 | 0.9999 |
| Letters 0.6M, long | 3.47 / 6.1 | 3.49 / 6.3 | 1.0000 |
| Synthetic 10M, long | 1.25 / 3.0 | 1.23 / 2.5 | Not measured |

The benchmark's other hybrid kinds ran at k=100 and 500 and at weights 8 and 1, on text, notes and four layouts of letters, with 40 queries each. No kind's recall fell in the fourth decimal.
A query that then needs the deeper search pays for both: in single runs, the worst kind of a corpus was 4% to 55% slower, and a corpus as a whole between 12% faster and 3% slower.
Two attempts to construct a test in which only that deeper search finds the hits failed, because the estimate already found them.

**What stands in the way** is memory latency. The three largest functions have 8% to 10% of the costliest queries' time each, and spend most of it on prefetches of postings, vectors and sketches, with huge pages.
A scan's p99 is now about 2% of a search's limit of 100 ms, so we stopped.
