# Which lists to probe, and when to stop

These are the first rules, for uncentered vectors. [scan-cost.md](scan-cost.md) replaced most of them.

## Problem

One calibrated setting must hold recall for any k, deleted rows, filters, query styles and models, and must not
waste work at 40 sites of which most contribute no hit. The models differ greatly: for recall 0.97 with 4√n
lists, short queries scan postings equal to 50% of a site after 3 federated rounds and 3.6% after 150. Averaging
40 sites' updates moves the table slowly, so the benchmark's model is near the hard end.

## Rules for probing

Simulated in NumPy on one site of 101k rows, with two lists per row and perfect scoring inside lists. Each rule
was tuned to recall@10 0.97 on short queries. Cells are postings scanned per row. `best` is the best centroid
score, `t` the true 10th score, and `p` the mean projection of a row on its centroid.

| Probe if the centroid score is at least | 3 rounds | 150 rounds | Banking77 (6k rows) |
|---|---|---|---|
| a * best | 0.503 | **0.036** | **0.306** |
| t - a | **0.466** | 0.149 | 0.337 |
| p * t - a | 0.502 | 0.090 | 0.381 |
| p * t - a * sqrt(1 - t²) | 0.499 | 0.112 | 0.382 |
| 0.35 * best + 0.5 * p * t - a | 0.467 | 0.046 | 0.323 |

Wrong guess: we expected the fourth rule to win, because it is the exact cone for isotropic residuals and adapts
to k and filters without further code. With a trained model it scans three times more than `a * best`. A short query
mixes topics, so a high 10th score says little about where the other hits are.

We use `a * best`, and let the k-th score only *widen* it, in one more pass. Calibrated at k=10 alone, recall at
k=1, 100 and 1,000 and under deletes and filters was 0.961 or more on four data sets.

## The second list

| Choice | 3 rounds | 150 rounds | Banking77 |
|---|---|---|---|
| Next-nearest centroid | 0.577 | 0.195 | 0.452 |
| SOAR loss, weight 1, all centroids | 0.499 | 0.112 | 0.382 |
| The same among the 16 nearest | 0.499 | 0.112 | 0.382 |
| Weight 2 among the 16 nearest (chosen) | 0.479 | 0.103 | 0.368 |

These use the fourth rule. Sixteen candidates lose nothing, so the build takes the best centroid of each of the
16 SIMD lanes and needs no top-k selection. After 3 rounds, two lists barely beat one (0.293 against 0.326, at
8√n lists and recall 0.96).

## Rerank depth

A fixed depth must be calibrated again for each k and share of dead rows. We rerank while the code's upper
confidence bound reaches the k-th exact score. Per short query, on 101k rows after 8 rounds, at equal recall:

| `error_margin` | Postings | Reranked rows |
|---|---|---|
| 0.55 | 76,685 | 515 |
| 0.68 | 52,116 | 612 |
| 0.8 | 46,786 | 765 |
| 1.1 | 41,817 | 1,356 |

Calibration tries margins from 0.8 upward. Deferring doubtful candidates further (0.4 to 1.5 times 1/√dimension
above the threshold) changed the reranked rows by under 2%.

## Synthetic calibration queries

Documents are too easy as queries (recall 0.99 where short queries get 0.97). Without samples we add three
documents and noise. The first version gave only 0.955 on the untrained model, whose vectors share a large mean
that the sum amplified. Subtracting the mean gave 0.995, at 1.6 times the search time of real samples.

## Score floors

Calibrating every site to its own top 10 gives a global recall of 0.995, far above the target. A floor lets a
site skip what cannot enter the merged list. Searching one site first would add a serial step and disclose a
score, so we tried a floor that needs neither: a quantile of other queries' k-th scores for the same k.

| Floor | 8 rounds: recall@10, ms at batch 1 / 4 / 16 | 150 rounds |
|---|---|---|
| None | 0.995, 6.8 / 4.2 / 3.2 | 0.994, 1.9 / 1.4 / 1.3 |
| 5th percentile | 0.982, 3.6 / 3.2 / 2.2 | 0.974, 1.5 / 1.0 / 0.7 |
| 25th percentile | 0.974, 4.1 / 2.5 / 1.7 | **0.945**, 1.4 / 0.9 / 0.7 |
| Median | **0.917**, 3.1 / 2.0 / 1.6 | |

The machine was shared, and timings varied by up to 40%. The percentiles came from the measured queries. Counts
are steadier: a floor of 0.44 cut one site's postings from 28,117 to 14,315 and its reranks from 632 to 85. The
5th percentile was safe on average for both models. The loss falls on queries whose k-th score is below the floor.
