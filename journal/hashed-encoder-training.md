# Training the hashed encoder

## Problem

The starting recipe was one epoch of SGD at rate 10, in-batch softmax at temperature 0.1, batch 32, updates
clipped to norm 20, and an equal-weight mean. It assumed an IDF table known in advance, but version 1 exists
before any document. It also had to work for a site with ten pairs and for one with 20,000.

All figures are single runs of federated averaging in one process, on a shared machine. Banking77 figures use
10 sites and the 802 dev queries; differences below 0.01 are noise. "Identifiers" is how often a ten-digit
number, or an invented name, appended to each of 5,999 documents finds its document in the top 10 after round 30.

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
