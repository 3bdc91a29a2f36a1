# Probing a number of lists instead of a range of scores

**Problem.** The vector search was half of a hybrid search on real text, and most of it for long queries. At 3M rows it scanned 1.2M postings
for a recall of 0.992, where 0.95 was asked. With exact scores inside the lists, 0.43M suffice for 0.96.

**Causes.**

1. All queries paid for those on absent topics. Their group limit was a centroid score, and rose only slowly with the k-th score.
   On text, whose k-th scores hardly differ between the kinds, it overrode the others' limits.
2. In the tight clusters of case notes, hundreds of lists lie within any margin of the best. The rule that finds a copy of the query scanned 135,000 postings by itself.
3. Every bound had a full step of the weight added, 0.01, which is more than the distance between the 1st and 10th hit of a topic query.

## Rules

Simulated at 3M rows with exact scores inside the lists, on 100 queries of each of six to nine kinds. Each rule was tuned until the worst kind had a
recall@10 of 0.96. `t` is the k-th score minus the mean's score, and `r` the 17th best centroid score. Cells are thousands of postings for short queries / absent words.

| Rule | Synthetic | Text | Notes | Remark |
|---|---|---|---|---|
| c6df0b5, as built | 20 / 147 | 1,234 / 1,357 | 265 / 325 | Includes its reserve |
| A fixed number of postings | 80 / 80 | 864 / 864 | 199 / 199 | Recall 0.88 to 0.93 at k=1,000 |
| Stop once the best 10 have not changed while the postings grew 4 times | 26 / 127 | 1,783 / 2,123 | 253 / 353 | |
| The same for the best 32 and 3 times | 23 / 133 | 1,164 / 1,627 | 281 / 488 | |
| A centroid score that is linear in `t` | 17 / 196 | 969 / 989 | 211 / 303 | Recall 0.15 to 0.56 at k=1 |
| Linear in `t`, `r` and the scores' deviation | 13 / 66 | 501 / 819 | 125 / 184 | Recall 0.57 at k=1 on synthetic |
| Postings as a power of `t` | 16 / 62 | 633 / 768 | 92 / 146 | Recall 0.90 at k=1,000 on notes |
| Postings as powers of `t` and `r` | 15 / 61 | 495 / 744 | 102 / 153 | Three more features gained under 5% |
| **Lists as powers of `t` and `r`** | 13 / 57 | 488 / 771 | 101 / 165 | Needs no list sizes; a rank is found by bisection |

Wrong guess: we expected a rule that watches where the hits are found to beat any model. Ten hits are too noisy for that, and it pays for the
interval in which nothing changes. `benchmarks.alternatives.probing_rules` simulates it.

The chosen rule replaces six group limits and five constants. Calibration fits the exponents to the ranks of the exact hits' lists, which needs no search, and
real searches then raise the factor until every group passes. The same factor gives the hybrid kernel its [partial search](lexical-first-scan.md).

## Each change

Dense ranking at 3M, in CPU ms on a busy Zen 5 virtual machine, alternated with c6df0b5; 50 queries of seed 2.

| | Synthetic | Text | Notes |
|---|---|---|---|
| c6df0b5, short / long at k=100 | 0.21 / 0.38 | 3.5 / 8.0 | 1.29 / 2.75 |
| The new rule, and a rounding margin that follows `error_margin` (not timed apart) | 0.25 / 0.36 | 2.7 / 6.4 | 0.72 / 1.44 |
| At most eight nearest lists (a later run, in which c6df0b5 took 0.24, 3.4 and 1.45) | 0.28 / 0.42 | 2.5 / 5.8 | 0.51 / 1.10 |
| 10% filter, before / after correcting the costs of exact and segment scans | 0.34 / 0.39 | 20.1 / 4.2 | 1.74 / 0.81 |

An exact scan took 27 to 41 ns per consecutive row and 52 to 75 per scattered one; the estimate had been 13 for both. The segments' cost grows with
the live share to the power -0.2 to -0.4 down to 1%, not -0.75.

**Text gained 1.4 times, not the simulated 2.5, and short synthetic queries lost 15%.** The reserve is the cause: seven groups each keep two standard errors,
the worst sets the factor, and the codes' errors take their share of the misses. Recall is still 0.975 to 0.99. On text, a recall of 0.957 for short queries
took 1.6 ms, but absent words then had 0.944. We kept the reserve, because hybrid searches now mostly run the partial search.

Segments of format 1 have no exponents. They are searched at ten times their calibrated cost, which is what their hardest queries needed, and are built again.

## Clustering did not pay

500,000 rows; thousands of postings for a recall of 0.96 on short queries, with a fixed budget. Differences below 10% are noise.

| Change | Synthetic | Text | Notes | Build, µs per row |
|---|---|---|---|---|
| None | 2.2 | 97 | 13.1 | 29 |
| No restarts | 2.0 | 87 | 13.4 | 28 |
| Plain k-means | 2.1 | 97 | 12.1 | 29 |
| 12 iterations | 2.1 | 87 | 13.0 | 52 |
| Twice the lists | 1.7 | 74 | 10.4 | 94 |
| Order the lists by their rows' mean | 2.8 | 106 | 12.5 | |
| Cluster after scaling by the covariance to the power 0.25 | 2.2 | 105 | 20.1 | 32 |
| The same with -0.25 | 2.2 | 117 | 22.9 | 31 |

**What stands in the way.** Text documents join three unrelated passages, and their vectors have 69 effective dimensions, so a tenth of the postings must be read.
A posting takes 1.7 ns for 18 bytes, against the 0.8 ns of sequential reads, and a rerank 110 ns for seven random cache lines, against about 90. A graph or a change of the
encoder's training was not tried. Queries without a present term are a complete vector search, so they gained least.
