# A native index instead of faiss

This page describes the first design. [scan-cost.md](scan-cost.md) has the later changes to the codebook and the probe.

## Problem

The first index had one faiss IVF-PQ fast-scan segment per shard, with a float16 rerank. A query over 40 sites
makes 320 faiss calls, and each shard must find its own top hits without knowing the others'. Tuned, that design
costs 17 to 37 ms of CPU per query on 4M rows: 51 to 112 cores at 3,000 queries/s.

All timings are one thread's CPU time on a 32-core Zen 5 virtual machine with a load average of 20 to 70 from
other work. Repeats differed by up to 40%, so counts of postings and reranks guided the tuning.

## Options

The peers are in `benchmarks/alternatives/faiss_indexes.py`. Each was tuned to the native index's recall@10 on
320 queries, and alternated with it three times. Cells are ms per query.

| 40 sites, 4M rows, recall 0.997 | Batch 1 | Batch 8 | Build µs per row |
|---|---|---|---|
| Native, beside the next row | 5.1, 5.1, 6.1 | 3.3, 3.7, 5.0 | 13 |
| Fast-scan, √n lists | 37.3, 37.3, 39.7 | 17.1, 18.6, 17.3 | 45 |
| Fast-scan, 2√n lists | 43.5, 45.7, 46.5 | 24.1, 22.4, 25.5 | 42 |
| HNSW, M=16, efSearch=254 | 159, 155, 163 | 119, 114, 105 | 135 |

| One site, 30M rows, recall 0.972 | Batch 1 | Batch 16 | Build µs per row |
|---|---|---|---|
| Native (21,904 lists), beside the next row | 1.23, 0.85, 0.88 | 0.91, 0.89, 0.82 | 17 |
| Fast-scan, 2√n lists | 11.5, 11.2, 10.7 | 7.9, 7.3, 7.3 | 23 |
| Fast-scan, √n lists | 18.3, 17.6, 16.2 | 9.4, 9.5, 9.5 | 12 |
| Fast-scan, 4√n lists | not timed | not timed | 52 |

The last run hit its timeout after tuning. It probed 3.9% of the lists against 8.5%, so it may be the better peer.
Fewer than √n lists were not tried on 4M rows. At recall 0.997 both sides do more than the target needs.

## Every segment has its own codebook

The plan was one codebook per node, with merges that copy postings. Then a segment of 1,000 fresh rows would be
spread over thousands of lists, a cache miss each, and new topics would need a separate retraining rule. Rebuilding
from the columns needs neither merge code nor that rule. It costs 9 to 17 µs per row, calibration included: 25
core-minutes for three replicas of 30M rows. A flat int8 assignment was fast enough, so there is no hierarchy.
The shared codebook was not built.

## Codebook size

Postings and reranked rows per short query, on 101k rows, with `error_margin` 0.8:

| Lists | Postings | Reranked | With a floor | Codebook |
|---|---|---|---|---|
| 2√n | 64,048 | 881 | 44,806 and 108 | 82 kB |
| 4√n | 46,786 | 765 | 29,371 and 96 | 162 kB |
| **8√n** | 28,117 | 632 | 14,315 and 85 | 326 kB |
| 16√n | 20,328 | 556 | 9,205 and 86 | 651 kB |

At 18 bytes per posting, 8√n reads the fewest bytes at batch 1. Three, six and twelve k-means iterations gave
52,674, 46,786 and 51,340 postings, which is calibration noise, so we run four.

## Roofline

One core of this machine streamed 26 GB/s but read only 8 to 13 GB/s in random pieces of 256 bytes to 4 kB. With
hot caches the scan kernel takes about 0.35 ns per posting, or 50 GB/s, so memory latency is the limit.

With a floor, a sample query read about 10,400 postings, 128 vectors and 300 kB of centroids per site: 520 kB,
or 2.1 ms over 40 sites at 10 GB/s. We measured 3.6 to 7.8 ms at batch 1, depending on the other load. The
profile was 53% list scan, 18% rerank, 13% centroids and 3% ranking. Batches share the centroids and the lists, so
batch 16 costs about half as much as batch 1. At 30M rows queries share few lists, and batching gains under 10%.

| Change | Effect at batch 1, 4M rows |
|---|---|
| Prefetching the next lists | 7.2 to 5.2 ms with a floor, 15.4 to 12.1 ms without |
| Prefetching 1, 256, 768 or 1,024 postings ahead; into L2; non-temporal | Within the noise |
| Plain loads instead of prefetches | No gain over no prefetch |
| Reranking 64 rows at a time instead of 32 | Within the noise |
| Preparing the shard views once per snapshot | Removes the 10% that the interpreter took with cold caches |

Huge pages: ext4 maps a column with them only if each 2 MiB range is *read* through the mapping before it is
written. A 256-byte write then still wrote back only 8 kB. We could not show a gain in search time: 30M rows took
1.07 ms on ext4 and 0.98 ms on tmpfs without huge pages, in separate runs with slightly different codebooks. They
stay because they cut the page faults of a new index; that effect was not timed.

Not tried: 4-bit centroids, which would save at most half of the centroids' 13%.

## Erasure during a search

A search in another thread can hold a snapshot in which a row is live while the event loop zeroes its vector. The
row would get a wrong score. So erasure clears a presence bit first, and the scan reads that bit after the vector.

## The index as implemented

### Segments

A segment of n rows stores their mean vector and its own codebook of 12√n centroids, with at most one per 20 rows
and 24,576 in all. Centroids have 4 bits per component. They are trained so that each vector is near the mean plus
a weighted sum of two of them, and the row is in those two lists. During training, redundant centroids restart at the rows
that fit worst, so rare topics get lists too. A posting holds the signs of the residual (1 bit
per component), two one-byte factors and the row number. Postings are ordered by list, then shard, so one call
scans any subset of the shards.

A search scores the centroids, scans lists in passes from the best score down, and reranks candidates from the
columns. Up to 32 queries share each list read. Let `r` be the centroid score at rank √lists / 8, and `t` the k-th score so
far minus the mean's score, but at most `max_score_ratio * r`.

| Rule | Definition |
|---|---|
| Probe | The best `exp(log_list_count) * t^threshold_exponent * r^reference_exponent` lists. So a large k, deletes and filters widen the search. |
| Nearest lists | Also about eight at most within 0.06 of the best score for the query minus the mean, where a copy of the query would be stored |
| Rerank | Candidates whose estimate plus `error_margin` times their scale reaches the k-th exact score |
| Scan exactly | When that is estimated to be cheaper, as under a selective filter |

Each build chooses the cheapest values that reach the target against exact search, for [several groups of queries](recall-by-query-kind.md#calibration-groups):
the site's own, those on rare and absent topics, and those with k=100.

### Builds

| Trigger | Result |
|---|---|
| The tail reaches 512 rows, or 1/4,096 of the node's rows | A new segment |
| A segment has at most 4,096 rows, or 4 times the rows after it | It is rebuilt together with them |
| The node has lost a shard. It keeps searching the postings of its other shards meanwhile. | Its segments are rebuilt |
| More than 20% of a segment's rows are dead, or any are at a purge, or it has [format 1](../docs/reference/formats.md) | It is rebuilt with all later segments |

A rebuild of over 65,536 rows and four times the tail is a *merge*. It leaves out the tail, which further builds index meanwhile.
Up to two merges run per index. Between merges, a node of 30M rows has about 6 segments. Every rebuild trains a new codebook, so new topics get
their own lists. Nodes with equal shards [share every build](../docs/internals/architecture.md#a-new-version) of
20,000 rows or more, except a purge.

### Hardware

The kernels are chosen at start: AVX-512 (with VBMI2 and VNNI), AVX2, or portable C. The vectors are mapped with
huge pages where the file system supports them, as ext4 does on recent kernels. Segments and checksums are copied into memory. A new segment and its vectors are
loaded into memory before they are searched, and before the node reports the version as ready.
