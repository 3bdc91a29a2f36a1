# Recall for rare, new and absent topics

## Problem

The promise check saw rare-topic recall@10 fall to 0.947, and a stress test got 0.924 for 20k new-topic documents added to 200k.
Offline, one site's own recall was lower still. The stress test's corpus was not kept. On an imitation, queries for the new topics got 0.956 to 0.982, and
those for topics without documents 0.925. Churn was the wrong guess: a single fresh segment is as bad.

## Causes

1. **Calibration met a mean.** Queries on trained topics have a recall near 1 and compensated for the others. Nearly all failing queries have a
   10th score close to that of a random direction. Their hits owe their score to the residual, not to the centroid, so they need far more lists.
2. **Random seeds leave rare topics without centroids.** On the benchmark corpus, the 1% of the rows that fit worst had a recall of 0.817 as
   queries, although they have real matches. Five times the postings raised it only to 0.918.

## Codebook

Restarts in four iterations, on 100k rows. Each codebook is queried with its own worst 1%. Short queries scanned 680 to 706 postings in every variant.

| Centroids that restart | Share | New direction | Recall |
|---|---|---|---|
| None | | | 0.817 |
| Least used | 5% | Row with a large error | 0.920 |
| Most redundant | 5% | Row with a large error | 0.963 |
| Most redundant | 5% / 12% | That row's residual | 0.945 / 0.975 |
| Most redundant | 5% / 12% | Row with a low best centroid score | 0.938 / 0.965 |

We restart the most redundant 10% at rows with a large error. That does nothing for the first cause.

## Probing

| Option | Result |
|---|---|
| Raise every margin by 0.08 | Rare topics 0.959 to 0.983; short benchmark queries scan 2,011 postings instead of 706; a constant that ignores the target |
| Always scan the 3% of the rows that fit worst (upper bound, not built) | Cures one corpus (0.955 to 0.994), but not the promise check's (0.853 to 0.888) |
| Groups by the lower of the 10th score and the typical score, old codebook | 0.918 on rare topics, whose best centroid score puts them above their group |
| Groups by 10th score, with a limit that keeps falling below the group's score | Recall holds; k=100 scans 8,847 postings instead of 2,414 |
| A constant limit below the group's score, rising with slope 2 or 1.3 above it | 969 or 1,062 postings, but down to 0.947 or 0.956 under churn: other segments raise the 10th score |
| The same with slope 2, starting 0.03 higher | 1,293 postings, at least 0.966 under churn; two more constants |
| **The same with the probe rule's slope, 0.85** | 1,325 postings, at least 0.970 in 80 states under churn |

## Result

Recall@10, and postings / reranks per query. These data sets also guided the design.

| Rows | Queries | Before | After |
|---|---|---|---|
| Promise check's corpus, 40 rounds, 3,850 + 30 rare | Rare documents | 0.853, 1,035 / 154 | 0.969, 3,546 / 274 |
| The same, 30k under churn | Rare documents | 0.877, 5,364 / 343 | 0.976, 16,139 / 576 |
| Random-word topics, 200k + 20k new | Excerpts of new documents | 0.956, 18,588 / 704 | 0.980, 34,056 / 948 |
| | Absent topics | 0.925, 22,155 / 727 | 0.979, 37,017 / 960 |
| | Trained topics | 0.996, 12,719 / 147 | 0.997, 12,900 / 152 |
| Benchmark corpus, 200k + 4k of another seed | New topics | 0.883, 6,236 / 314 | 0.970, 20,878 / 534 |
| Banking77 (trained), SciFact and SQuAD sentences | SciFact claims | 0.931, 11,523 / 328 | 0.986, 27,330 / 497 |
| | Banking77 | 1.000, 2,476 / 61 | 1.000, 2,764 / 62 |
| Benchmark corpus, 100k | Short | 0.987, 706 / 84 | 0.992, 1,325 / 91 |
| | Long, recall@100 | 0.984, 2,414 / 366 | 0.989, 4,193 / 410 |
| Benchmark corpus, 1M | Short | 0.987, 5,659 / 274 | 0.990, 7,392 / 278 |
| | Absent topics | 0.927, 23,028 / 664 | 0.969, 53,588 / 959 |

Times are indicative only, from a busy machine. With and without group limits in alternation, at batch 8, short benchmark queries took 27 and 22 µs at 100k rows, and
105 and 85 µs at 1M. Documents as queries took 2% longer, and absent topics twice as long. Builds took 6.6 s instead of 5.2, and 74 s instead of 62.

Above 1M rows nothing was measured. The codebook trains on at most 786k rows, so at 30M it can miss a topic of a few dozen documents.

## Calibration groups

The build chooses the cheapest values with which each of these groups of queries reaches the target against exact search.

| Groups | Queries | Reserve: two standard errors, and this share of the allowed misses |
|---|---|---|
| Four quarters of the samples, by their 10th score | Up to 512 of the site's own queries and excerpts. Below 256, the rest are synthesised. | 10%; 65% for synthesised ones |
| Rare topics | 128 from the 1% of the rows that fit the centroids worst, plus noise | 20% |
| Absent topics | 128 random directions | 20% |
| k=100 | At least 128 of all these | As for the samples |
