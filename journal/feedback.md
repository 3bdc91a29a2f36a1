# Training on analysts' feedback

## The problem

Only a loader could save training pairs, so daily use never trained the model. Feedback has two labels, and the encoders knew only positives.

## Storage

Feedback is a `StoredPair` with `is_relevant`, under the same key. So deletes, changed texts, erasure, private flags, backups and sampling needed no new rule, and the last mark wins.
A separate store could have counted votes, at the price of repeating all of those.

## How to use "not relevant"

Three simulated sites with the hashed encoder, in one process. For each training query, the first five hybrid hits of the own site were marked by the data set's labels.
The table has dense / hybrid nDCG@10 of held-out queries after six rounds, one seed each. Hybrid scores here add BM25 with the initial weight.

| Negatives | Banking77 (dev) | SciFact | SQuAD |
|---|---|---|---|
| No training | 0.544 / 0.612 | 0.219 / 0.602 | 0.311 / 0.869 |
| Ignored | 0.850 / 0.706 | 0.264 / 0.594 | 0.325 / 0.868 |
| 1 per pair, against the whole batch | 0.853 / 0.711 | 0.270 / 0.594 | 0.344 / 0.867 |
| 4 per pair, against the whole batch | 0.854 / 0.712 | 0.251 / 0.595 | 0.361 / 0.865 |
| 4 per pair, against their own query | 0.857 / 0.715 | 0.237 / 0.597 | 0.318 / 0.868 |
| Each pushed below a fixed score, apart from the positives | 0.851 / 0.718 | 0.211 / 0.595 | 0.299 / 0.867 |
| 4 against their own query, and queries without a positive against a fixed score | 0.852 / 0.717 | 0.236 / 0.598 | 0.309 / 0.868 |
| 1 against the whole batch, and the same | 0.848 / 0.712 | 0.247 / 0.595 | 0.342 / 0.868 |

I expected hard negatives to matter more. Nearly all of the gain comes from the positives. Where queries repeat topics, as in Banking77, negatives add about 0.01.
**Where BM25 already finds the answer, as in SciFact and SQuAD, feedback does not improve hybrid ranking,** and loses up to 0.008. The release gate decides about such a round.

I chose the last but one, with two negatives per query instead of four, which bounds a transformer's batch. It is at or near the best hybrid score, which is the default ranking, and
an analyst who marks only wrong hits still has an effect. Negatives against the whole batch give better dense scores on the other two sets.
`benchmarks/alternatives/negative_feedback.py` keeps the main variants. With the final code on Banking77: 0.849 / 0.706 ignored, 0.855 / 0.711 against the batch, 0.857 / 0.716 as chosen.
The head and the transformer use the same batches. Their gains were not measured.

## On a cluster

`python -m benchmarks.feedback`, Banking77's test queries, dense / hybrid, one run each:

| After | 11,060 relevant and 4,895 other marks | Only 11,043 relevant marks |
|---|---|---|
| A round without feedback | 0.573 / 0.670 | 0.572 / 0.671 |
| 1 round | 0.795 / 0.727 | 0.788 / 0.723 |
| 3 rounds | 0.848 / 0.762 | 0.835 / 0.752 |

## Gain with default settings

On Banking77 at three banks, marking the first five hits of each training query raises the hybrid nDCG@10 of held-out queries from 0.670 to 0.727 in one round and 0.762 in three,
or 0.752 with only the relevant marks (`python -m benchmarks.feedback DATA_DIRECTORY`, one run each). On SciFact and SQuAD, where BM25 already finds the answer, simulated feedback gained nothing.
