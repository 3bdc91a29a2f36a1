# Training the hashed encoder

## Problem

The starting recipe was one epoch of SGD at rate 10, in-batch softmax at temperature 0.1, batch 32, updates
clipped to norm 20, and an equal-weight mean. It assumed an IDF table known in advance, but version 1 exists
before any document. It also had to work for a site with ten pairs and for one with 20,000.

All figures are single runs of federated averaging in one process, on a shared machine. Banking77 figures use
10 sites and the 802 dev queries; differences below 0.01 are noise. "Identifiers" is how often a ten-digit
number, or an invented name, appended to each of 5,999 documents finds its document in the top 10 after round 30.

The first five sections tune that recipe. [Convergence with many sites](#convergence-with-many-sites) replaces its
rate, temperature, baseline score, clipping norm and plain mean.

## How statistics update the IDF

Two pairs per query, no baseline score. A round counts a sample of the documents.

| IDF | Sample per round | nDCG@10, round 5 / 30 | Identifiers: number / name |
|---|---|---|---|
| Stays uniform | | 0.799 / 0.832 | 0.21 / 0.16 |
| Frozen after round 1 | 300 | 0.820 / 0.828 | 0.79 / 0.67 |
| Replaced each round | 300 | 0.818 / 0.827 | 0.77 / 0.66 |
| Counts summed over rounds | 300 | 0.818 / 0.822 | 0.93 / 0.88 |
| Replaced each round | all 5,999 | 0.816 / 0.822 | 0.92 / 0.88 |

Replacing was implemented first, on the guess that the choice would show in nDCG. It does not; it shows in
identifier search, because an unseen feature's weight is the logarithm of the sample size. Summed small samples
match the full corpus. **Chosen:** sum, with earlier counts multiplied by 0.9 each round so that the IDF follows a
changing corpus. The factor was not tuned. The file needs one more number, the decayed document count.

## A baseline score in the softmax

With few pairs the recipe overfits (0.834 at round 10, 0.822 at round 30), and a site whose batch has no
negative learns nothing. One extra logit with a fixed score addresses both. Four pairs per query; sites below 16
batches repeated their epoch, which changes these figures by at most 0.005.

| Baseline score | nDCG@10, round 1 / 10 / 30 | Identifiers: number / name |
|---|---|---|
| None | 0.717 / 0.853 / 0.856 | 0.82 / 0.75 |
| **0.5** | 0.717 / 0.855 / 0.867 | 0.81 / 0.73 |
| 0.6 | 0.713 / 0.857 / 0.872 | 0.79 / 0.71 |
| 0.7 | 0.698 / 0.860 / 0.874 | 0.77 / 0.67 |
| 0.8 | 0.681 / 0.858 / 0.874 | 0.75 / 0.67 |

0.5 is the highest score that costs identifier search almost nothing. It does draw vectors together a little: on
the synthetic corpus below, the mean cosine of two documents was 0.09 after 8 rounds, against 0.00 without it and
0.08 untrained. The effect on the index was not measured.

## Tiny sites

Each site knows its own synonyms: a one-word query, and a 13-word document that shares no word with it. Cells are
the share of queries whose document reaches the top 10, among 500 distractors, after round 1 / 2 / 3.

| Case | No baseline score | Final recipe |
|---|---|---|
| 3 sites x 1 pair | 0 / 0 / 0 | 1.00 / 1.00 / 1.00 |
| 10 sites x 30 pairs | 1.00 / 1.00 / 1.00 | 0.99 / 1.00 / 1.00 |
| 3 sites x 10 synonyms x 4 pairs, unseen documents | 0.57 / 0.63 / 0.67 | 0.33 / 0.70 / 0.73 |
| 10 sites x 10 synonyms x 4 pairs, unseen documents | 0.19 / 0.47 / 0.53 | 0.11 / 0.39 / 0.52 |

- **More epochs for small sites** seemed necessary and were implemented (up to 8 epochs, to reach 16 or 32
  steps). Trained documents are found after one step anyway. With the baseline score they raised the last row's
  round 3 to 0.73, but with 32 steps Banking77 (two pairs per query) fell from 0.846 to 0.839, and with 64 to 0.827. Removed.
- **The mean over a short batch overshot.** With one pair the step is 32 times larger, and query and document
  swap directions instead of meeting. The loss is now divided by 32 whatever the batch's size.

## Large sites and the clipping norm

The synthetic benchmark corpus; 3 sites x 20,000 pairs; 4 to 5 CPU seconds per site and round. "Source" is how
often an unseen query's source document reaches the top 10 of 60,000 unseen documents (0.321 untrained).

| Clipping norm | Source, round 1 / 2 / 4 / 8 | Release gate's identifier MRR in round 2 |
|---|---|---|
| **20** | 0.415 / 0.487 / 0.599 / 0.713 | 0.41 -> 0.37 |
| 50 | 0.523 / not measured | 0.37 -> 0.31 |
| 100 | 0.640 / not measured | 0.32 -> 0.25 |
| None (norm 169 in round 1) | 0.706 / 0.748 / 0.754 / 0.748 | 0.23 -> 0.20 |

Training is stable either way, and the clip is expensive: a large site needs eight rounds for what it could learn
in one. It stays at 20 because larger steps lose identifier search faster. The release gate tolerates a decline
of 20% per round, norm 100 exceeded that, and a rejected step would be repeated and rejected in every later round.
Raising the norm together with `release_gate_tolerance` is the first thing to try where rounds are too slow.

## Result through the cluster

`python -m benchmarks.quality` on Banking77's 3,079 test queries: 10 sites x 2 shards x 3 replicas, 30 rounds, none
failed or rejected, under 4 minutes on a shared machine.

| Round | Cluster | One process, exact search | Largest site alone |
|---|---|---|---|
| 0 | 0.546 | 0.546 | 0.546 |
| 1 | 0.729 | 0.727 | 0.741 |
| 5 | 0.847 | 0.846 | 0.766 |
| 10 | 0.870 | 0.870 | 0.758 |
| 30 | 0.880 | 0.882 | 0.749 |

BM25 without stemming scores 0.622. Masking, quantisation, identifier removal and held-out pairs together cost
0.002. Round 0 is below the 0.6 of earlier experiments, which had an IDF table from the start and 256 dimensions.

## Convergence with many sites

On the benchmark corpus the index cost 3.2 to 6.8 ms per query after 8 rounds, and 1.3 to 1.9 ms after 150. A site's
update had norm 110 to 130 and was clipped to 20; the mean of 40 nearly orthogonal updates then had norm 4 to 5, on
a table of norm 256.

Single runs in one process, seed 1: 40 sites x 5,000 fixed pairs, 8 rounds. Quality and index counters come from
one site of 100k documents. nDCG@10 is for short and identifier queries. "Probes" is the release gate's identifier
MRR after rounds 1, 2 and 8, on 10 or 16 sites; ! marks a round that the gate would reject. Calibration is coarse, so
recall differs between rows, and postings are comparable only at similar recall.

| Recipe (clip 100, except in the first row) | Short | Identifier | Postings / reranks | Recall@10 | Probes |
|---|---|---|---|---|---|
| Plain mean, clip 20 | 0.489 | 0.096 | 66,822 / 1,219 | 0.994 | 0.51, 0.50, 0.42 |
| Mean x √n | 0.118 | 0.000 | exact scan | 1 | 0.20!, 0.17!, 0.12 |
| Rows x up to 2√n, until norm 0.5 | 0.698 | 0.197 | 16,316 / 275 | 0.992 | 0.30, 0.22!, 0.17 |
| Rows x up to 2√n, by the sites' disagreement | 0.720 | 0.203 | 5,717 / 224 | 0.971 | 0.13!, 0.13, 0.13 |
| A: rows x up to 2√n, until norm 0.2; baseline score 0.7 | 0.705 | 0.240 | 10,372 / 276 | 0.992 | 0.41, 0.32, 0.22 |
| A with invented identifier pairs in 5% of the batches | 0.701 | 0.237 | 55,340 / 416 | 0.999 | 0.33, 0.25, 0.20 |
| A until norm 0.3, local rate scaled by IDF² | 0.699 | 0.224 | 5,627 / 218 | 0.958 | 0.37, 0.27!, 0.18 |
| B: rows x up to √n, until norm 0.2; temperature 0.2, rate 20, baseline score 0.8 | 0.715 | 0.238 | 5,883 / 213 | 0.961 | 0.42, 0.33, 0.21 |
| C: B with the step clipped to 32 | 0.718 | 0.234 | 4,618 / 191 | 0.971 | 0.45, 0.38, 0.23 |
| **D: C with row norms of at most 1.2** | 0.716 | 0.239 | 5,127 / 189 | 0.969 | 0.45, 0.38, 0.24 |
| C with row norms of at most 1, steps orthogonal to the row | 0.717 | 0.248 | 5,342 / 188 | 0.966 | 0.46, 0.40, 0.25 |

Banking77, 10 sites, dev queries:

| Recipe | nDCG@10, round 1 / 5 / 10 / 30 / 100 | Probes, last round |
|---|---|---|
| Plain mean, clip 20 | 0.714 / 0.839 / 0.862 / 0.878 / 0.870 | 0.98 |
| Mean x √n, clip 20 | 0.766 / 0.856 / 0.846 / 0.849 | 0.91 |
| Rows x up to √n, by the sites' disagreement | 0.782 / 0.857 / 0.860 / 0.859 | 0.96 |
| E: rows x up to √n, until norm 0.2 | 0.766 / 0.867 / 0.873 / 0.868 | 0.98 |
| E with 30% of the features dropped | 0.757 / 0.866 / 0.880 / 0.881 | 0.89 |
| E with baseline score 0.7 | 0.741 / 0.867 / 0.877 / 0.886 | 0.96 |
| C | 0.774 / 0.870 / 0.887 / 0.889 / 0.875 | 0.89 |
| **D** | 0.768 / 0.879 / 0.885 / 0.888 / 0.882 | 0.95 |

- **One rate for all rows diverges.** All sites move frequent rows the same way, so those overshoot; one reached
  norm 107. The norm of a row's mean tells them from rare rows, and needs nothing beyond the aggregated sum.
- **Scaling by disagreement** (the mean squared norm of a row over the squared norm of its mean, as in FedExP)
  shrinks its own steps as training converges. It needs one more aggregate per row, and overfitted Banking77.
- **Faster steps overfit** at the old baseline score. The higher score and temperature remove that.
- **Wrong guess: pairs of an invented number and its document would protect identifiers.** The probes got worse.
- **Server momentum** was not tried again: D is near its final quality after four rounds (0.673).
- **The cost:** a number alone finds its long document less often (probes 0.24 against 0.42), because topic words
  now point the same way and outweigh it. The benchmark's identifier queries also hold words, and gain. Exact
  lookups belong to the term index.

With C, Banking77 after 30 rounds went from 0.888 to 0.886 for one site, 0.874 to 0.880 for three, and 0.860 to 0.886
for 40. Three synthetic sites were stable over 60 rounds of D.

### The limit on a row's step

D was committed, and the gate then rejected the first round of `tenbridge demo` in most runs. Its vocabulary is
small, so a step of norm 21 fell on few rows. Amplification was not the cause: without it the figures were equal.

| Limit | Probes in round 1, one site (from 0.92) | Four sites (from 0.89) |
|---|---|---|
| None | 0.74 | 0.71 |
| 0.7 | 0.75 | 0.76 |
| 0.5 | 0.79 | 0.84 |
| **0.35** | 0.85 | 0.95 |
| The old recipe | 0.86 | 0.97 |

A single pair is still learned in one round. Ten sites x 10 synonyms x 4 pairs find 0.47 / 0.84 / 0.88 of unseen
documents after rounds 1 to 3, against 0.25 / 0.57 / 0.66 with the old recipe.

Other data may still trip the gate, and the same base and pairs would repeat the same step forever. So each
consecutive rejection halves the step, three times at most. The count comes from the committed manifests, and
therefore survives a failover.

The limits also hide a mask that remained in the sum from the fault check's bound on the step's norm, which went
from 20 to 32 with the recipe. The check now also bounds each row, and reports a step in which all rows are equally long.

### Final recipe, on another seed

Seed 2, 40 sites x 5,000 pairs, 8 rounds, with `benchmarks.index.dataset`; then four sites of 400k documents together.

| | Old recipe | Final recipe |
|---|---|---|
| Postings / reranks per query | 59,608 / 2,437 | 8,263 / 582 |
| Recall@10 | 0.985 | 0.994 |
| Index CPU per query at batch 1 / 16, best of three | 0.35 / 0.41 ms | 0.11 / 0.10 ms |
| nDCG@10: short / long / identifier queries | 0.460 / 0.803 / 0.075 | 0.665 / 0.896 / 0.163 |

Through the 10-site cluster, Banking77's test queries score 0.772 / 0.879 / 0.888 / 0.895 after rounds 1 / 5 / 10 / 30,
against 0.729 / 0.847 / 0.870 / 0.880 before; no round was rejected. With 40 sites and 8 absent from each round, the
three seeds of `benchmarks.aggregation_quality` rose from 0.857-0.860 to 0.878-0.880, and the gate accepted all 90 rounds.

## The coordinator's step

Sites mostly change different rows of the hashed encoder's table, so the mean of n updates is about √n times
shorter than each. The coordinator turns the mean into the step as follows, and keeps no optimiser state. A
transformer's step is the mean itself.

| Order | Rule | Purpose |
|---|---|---|
| 1 | Each row is multiplied by up to √n, until its norm is 0.2. An untrained row has norm 1. | Many sites learn as fast as few. |
| 2 | Each row is clipped to norm 0.35, and the whole step to norm 32. | No set of updates moves the model further in one round. |
| 3 | No row of the table grows beyond norm 1.2. | Names and numbers that no site trained on keep their weight. |
