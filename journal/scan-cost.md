# The cost of the scan

## Problem

The scan was the largest cost of a query: 4 to 7 ms over 40 sites and 4M rows, with about 24,000 postings and 640
reranks per site. The index benchmark understated it. It calibrated with training queries alone, while a node adds
as many excerpts of documents. With those, the same model needed 61,000 postings and 930 reranks, for a merged
recall of 0.999. The benchmark now calibrates as a node does.

Training changed meanwhile, so there are three models:

| Model | Training | Norm of the mean vector |
|---|---|---|
| Weak | 8 rounds of plain averaging (commit 0a2dbc9) | 0.44 |
| Strong | 40 such rounds of 2 participants with 16,384 new pairs each | 0.35 |
| Current | 8 rounds with amplified updates | About 0, and it behaves like the strong one |

Times are one thread's CPU on a shared Zen 5 virtual machine without performance counters. Separate runs differed
by up to 60%, so counts guided the design, and small changes were timed by alternating builds in one process.

## Result

CPU ms per query over 40 sites, with 10% long queries at k=100:

| Model, scan | Merged recall@10 | Own recall@10 | Batch 1 | Batch 8 | Batch 30 |
|---|---|---|---|---|---|
| Weak, before | 1.000 | 0.995 | 9.3 | 6.3 | 4.9 |
| Weak, after the first commit (one run, not alternated) | 0.995 | 0.970 | 4.4 | 2.8 | 2.6 |
| Current, before | 0.996 | 0.976 | 2.83, 1.66, 1.81 | 1.66, 1.23, 1.20 | 1.23, 0.93, 0.92 |
| Current, after (alternated) | 0.998 | 0.980 | 1.69, 1.08, 1.09 | 1.10, 0.76, 0.77 | 0.62, 0.60, 0.62 |

On the weak model, much of the gain is recall that calibration no longer overshoots. On the current one the scan is
1.6 times faster, not twice; the better model gave the larger share of the total gain.

## Roofline

Random reads with prefetching, in ns per read:

| Cache lines per read | 1 | 2 | 4 | 8 | 24 | 64 |
|---|---|---|---|---|---|---|
| Huge pages | 15 | 19 | 36 | 60 | 170 | 310 |
| 4 kB pages | 31 | 34 | 39-56 | 95 | 320 | 520 |

So a line costs about 7 ns, and no prefetch distance lowers that. Lines per short query and site, calculated from
the counts at batch 1; a batch shares the centroids:

| | Centroids | Postings | Reranks, 5 lines each | At 7 ns, over 40 sites |
|---|---|---|---|---|
| Weak, before | 5,100 | 17,200 | 4,600 | 7.5 ms |
| Weak, after | 3,800 | 3,800 | 2,600 | 2.9 ms |
| Current, before | 5,100 | 450 | 550 | 1.7 ms |
| Current, after | 3,800 | 220 | 410 | 1.2 ms |

The old scan was near its roofline. Only reading less could help.

## Clustering and probing

Simulated in NumPy on 101k rows with 8√n lists and perfect scoring inside lists. Each rule is calibrated to recall
0.97 on training queries and excerpts. Cells are postings per short query. `T` is the true 10th score minus the
query's score with the mean vector.

| Step | Weak | Strong |
|---|---|---|
| Spherical k-means; probe above `a * best` | 43,200 | 1,100 |
| Subtract the mean vector first | 17,400 | 900 |
| Fit each vector as a weighted sum of its two centroids | 15,200 | 600 |
| Probe above `0.9 * T + 0.1 * best - a` | 13,700 | 700 |

- **The mean** was the main loss. Every centroid shared it, so a ratio of centroid scores meant something different
  for each style of query, and the hardest style set the effort for all. Rankings do not depend on it.
- **Two centroids:** a document has two topics, and k-means mixes them. The update moves all centroids at once.
  Steps of 1.7 and 2.5 times the least-squares step oscillated and scanned 2.5 and 4 times more; we use 0.8.
- **The k-th score** lost to the ratio on uncentered vectors ([index-probing.md](index-probing.md)). Centered, one
  rule serves k=10, large k and deletes. Passes lower the limit in steps, so that it uses a nearly final k-th score.
- No gain: preferring short lists, lists with a low or high mean projection, or a fixed number of lists.

In the product, on four sites, as postings and reranks per short query:

| Change from 8√n lists, 2 + 5 iterations | Weak | Strong |
|---|---|---|
| None | 16,225 and 542 | 1,448 and 92 |
| 4 iterations with one centroid | 18,613 and 564 | 2,594 and 111 |
| 1 + 3 iterations | 18,249 and 575 | 1,954 and 104 |
| 2 + 10 iterations | 17,565 and 500 | 1,426 and 91 |
| SOAR weight 2 instead of 4 | 16,834 and 541 | 1,720 and 95 |
| SOAR weight 10 | 17,189 and 556 | 1,172 and 95 |
| 6√n lists | 19,601 and 598 | 3,147 and 108 |
| 12√n lists | 12,492 and 519 | 739 and 77 |
| A reserve of 20% of the misses instead of 40% | 14,310 and 461 | 1,039 and 82 |

We chose 12√n lists, 1 + 5 iterations and weight 6. Centroids have 4 bits and their own scale, so the larger
codebook has 20% fewer bytes than the old one. 16√n lists saved another 11% to 26% of the postings, for a third more
centroids. The reserve is now two standard errors on up to 512 queries plus 10% of the misses, about 25% in all.

**The price is the build:** 25 to 32 µs per row on small sites, against 11 to 16. About half is assignment in the six
iterations, which runs at the rate of the VNNI units. Reusing a row's 16 candidates between iterations was not tried.

## Recall that was lost on the way

- **Narrowing.** The limit also rose with a k-th score above the typical one, as it had before. Mean recall was
  fine, but of the hits in a small later segment, where fresh documents are, only 0.92 to 0.94 were found on the
  benchmark corpus, and
  recall@1 on a site of 19k rows was 0.939. Half the slope gave 0.950 to 0.967, and none 0.954 to 0.984. Without
  narrowing, two segments cost 6% to 90% more postings and hardly more reranks. The robustness benchmark has the case now.
- **No margin.** On well separated clusters the first pass alone reached the target, so calibration chose a margin
  of -1, and recall fell to 0.57 when a query's neighbourhood was deleted. The margin now has a minimum, and the
  limit falls quadratically far below the typical score.
- That quadratic term tripled the postings of k=100 (13,953 against 4,190, for recall@100 0.992 against 0.984), so
  it is scaled by 10/k.
- With cheaper segments, the old cost estimate chose them under a 5% filter, at 546 µs against 47 for an exact
  scan. The cost grows as the live share to the power -0.75, not -0.5, and one shard costs as much as eight.

## Reranks

They are now the largest part, 30% to 37% of the profile at about 60 ns each, and wait for memory. The queries of a
group take turns, so that one's vectors arrive while another's are scored; that change was not timed by itself.

Simulated distinct reranks per short query on the weak model, at a loss of 1% of the hits:

| Estimator | Reranks | Why not |
|---|---|---|
| 1 bit per component (chosen) | 501 | |
| The same, shrunk toward the centroid by 0.7 | 379 | Biased against near duplicates, which calibration may not see |
| 1.5 bits | 219 | 324 bytes per document |
| 2 bits | 66 | 340 bytes per document |

| Tried in the product | Effect | Kept |
|---|---|---|
| An error margin that falls with the list's distance | Weak: 16% fewer reranks, 8% more postings; strong: none | No |
| `error_margin` 0.55 instead of at least 0.7 | 5% to 9% less time; own recall 0.977 instead of 0.981 | No |
| No liveness check before the vector's prefetch (an upper bound) | 0% to 4% less time | No |
| Rounds of 16 reranks instead of 32 | 4% to 10% more time | No |
| Prefetching vectors into L2, non-temporally, or first lines first; postings twice as far ahead | -4% to +7% | No |
| Columns that start at 2 MiB, so that small shards get huge pages | 8% less time at batch 8 and 25, 7% more at batch 1; up to 2 MiB more page cache per shard | No |

## Page faults after a build

They were a suspect for the latency at a cutover. On a site of 230k rows, the first three batches took 143 minor
faults and 1.7 ms extra, so they are not the cause where the file system has huge pages. A thread now maps a new
segment and its rows anyway, for the file systems without them; that case was not timed.

## Large nodes

All 4M rows in one segment of 24,000 lists took 0.11 to 0.19 ms per query, with 20,900 postings and 490 reranks.
Centroids were 10% of the profile at batch 8, so a two-level codebook was not built. Nodes of 13M or 30M rows were
not measured again.

## Peers

Fast-scan with √n lists needed 151 probes for the native index's recall of 0.999, most of a shard's lists, so equal
recall favours the native index. [The table](earlier-index-measurements.md#peers) therefore also has that peer at 0.972. Tuning HNSW
to 0.999 was stopped after six minutes.

At 30M rows in a tmpfs (seed 4), native / peer ms per query in three alternations:

| Fast-scan | Probes, depth | Batch 1 | Batch 8 |
|---|---|---|---|
| 2√n lists | 233, 320 | 3.47 / 13.6, 0.95 / 14.3, 0.93 / 14.0 | 1.04 / 11.8, 1.05 / 11.8, 1.05 / 11.7 |
| 4√n lists | 304, 320 | 3.26 / 11.3, 0.90 / 11.4, 0.89 / 11.6 | 0.99 / 9.8, 0.99 / 9.8, 0.99 / 8.8 |

Each first native run followed the peer's build of several minutes, so its pages were probably cold. At commit 0a2dbc9, 2√n
lists had taken 11.2 and 7.3 ms at batch 1 and 16, against 0.88 and 0.89.

HNSW at 30M rows, in a later run on the same data, built in 427 µs per row and reached a recall@10 of only 0.893 with `efSearch` at 10,000. Native / peer at batch 1:
3.19 / 447, 0.79 / 446, 0.82 / 429. We stopped the run before batch 8, because faiss searches a graph one query at a time.
