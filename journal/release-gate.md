# The release gate

## Problem

Masks hide a harmful update from the coordinator, so only the candidate can be checked. A false rejection is
expensive too: the next round starts from the same base and data, so it tends to repeat, and training stops.

## Rule

Sites report sums of paired reciprocal ranks. A candidate is rejected when the pooled decline exceeds 10% of the
base (20% for identifier probes, at least 0.02) plus three standard errors. The variance includes one imaginary
query of maximal deviation; otherwise two queries that both fall from rank 1 to rank 2 would have no variance and
count as proof.

## Ordinary rounds

Eight rounds each, with the default encoder at the time; one run, on a shared machine. None was rejected.

| Data | Held-out queries | Held-out MRR | Its largest fall in one round | Probe MRR | Its largest fall in one round |
|---|---|---|---|---|---|
| Banking77, 3 sites | 198 | 0.29 to 0.44 | 0.01 | 0.92 to 0.93 | 0.02 |
| Banking77, 1 site | 198 | 0.25 to 0.41 | 0.01 | 0.91 to 0.84 | 0.06 |
| Synthetic corpus, 3 sites x 2,000 pairs | 372 | 0.53 to 0.68 | none | 0.31 to 0.43 | 0.02 |
| Synthetic corpus, 3 sites x 40 pairs | 10 | 0.62 to 0.73 | none | 0.49 to 0.66 | none |
| Templated texts of 12 words, 3 sites x 300 | 57 | 0.36 to 0.29 | 0.03 | 0.98 to 1.00 | 0.01 |
| Random pairs, 3 sites x 300 | 47 | 0.02 to 0.05 | none | 0.98 to 1.00 | none |

A rule of "no worse than the base" would have stopped at least four of these six runs. The templated run shows the price of
the tolerance: a slow decline passes, because only consecutive models are compared.

## Harmful rounds

Banking77 over 3 sites after eight rounds, nDCG@10 0.876. One site sends a multiple of its update, limited only by
the coordinate range:

| Multiple | nDCG@10 | Held-out MRR (base 0.440) | Probe MRR (base 0.931) | Rejected by |
|---|---|---|---|---|
| -10 | 0.673 | 0.307 | 0.860 | held-out pairs |
| -100 | 0.576 | 0.293 | 0.521 | both |

The first is close to the limit of what 198 queries can show. Smaller harm passes unless more sites report.

## Identifier removal

Removing every token that holds a digit is the simplest rule, but it also removes "3D secure" and form names. The
filter takes runs of six or more digits instead. The first IBAN pattern accepted any four letters as a group, and
so removed the word after the number; a test found it. Filtering costs 88 ms of CPU per MB, or 227 ms with listed
terms.

## Held-out documents and the best version

The rule above missed overfitting. All figures below are single runs over four sites in one process; quality is the test nDCG@10.

| SQuAD, old gate | Round 1 | 2 | 4 | 10 |
|---|---|---|---|---|
| Quality, dense | 0.341 | 0.334 | 0.305 | 0.326 |
| Held-out queries, MRR | 0.599 | 0.695 | 0.723 | 0.719 |
| Held-out documents, MRR (another run, twice the distractors) | 0.459 | 0.479 | 0.497 | 0.483 |

Other questions had trained on each held-out question's paragraph. On SciFact that MRR rose from 0.69 to 0.86, and quality from 0.24 to 0.26.

### Recipes

Dense / hybrid at weight 4, after ten rounds without a gate. No change wins on all sets, so the recipe stays.

| Change | Banking77 | SciFact | SQuAD |
|---|---|---|---|
| None | 0.891 / 0.832 | 0.273 / 0.685 | 0.328 / 0.895 |
| Pull 5% towards the initial table each round | 0.891 / 0.829 | 0.254 / 0.683 | 0.328 / 0.896 |
| Pull 20% | 0.882 / 0.815 | 0.241 / 0.685 | 0.324 / 0.898 |
| Train only features that occur in 2% of the documents | 0.765 / 0.760 | 0.246 / 0.684 | 0.269 / 0.894 |
| Baseline score 0.5, temperature 0.1 | 0.882 / 0.807 | 0.258 / 0.681 | 0.350 / 0.898 |
| Baseline score 0.3, temperature 0.07 | 0.863 / 0.785 | 0.258 / 0.683 | 0.358 / 0.898 |

### The statistic

Held-out documents, hybrid scores, the best version and a tolerance of 1% seemed enough. They were not: with randomly matched pairs
from round 4 on, Banking77 fell from 0.80 to 0.69 and every round passed. Most of its relevant documents are unlabelled, so the labelled
one is rarely first, and a few queries make up the MRR. Paired z-scores against round 3, on 218 queries:

| Score of a query | One harmful round | Two | Five good rounds |
|---|---|---|---|
| 1 / rank | -0.4 | -1.9 | +0.4 |
| 1 / log2(1 + rank) | -1.2 | -3.5 | +0.7 |
| **-ln(rank)** | -6.9 | -10.9 | +3.3 |

The gate now tests both the first and the last. After a rejection, training returns to the best version; from a base at the edge
of the tolerance, every later candidate would be rejected, and with it all new statistics.

### The lexical weight

Taking the weight with the highest held-out MRR chose 4 on SQuAD, which ended at 0.896 against 0.899 for 8. A change now needs a gain
of 3%. Banking77 would gain from 4 (0.830 against 0.804 at 6), but misspelt names need 6.

### What it still misses

With `lexical_weight=1` on SQuAD, quality falls from 0.847 to 0.822 in ten rounds, and no statistic shows it (z between -1.1 and +1.3
on 455 queries). Held-out paragraphs share their articles with trained ones, and test paragraphs do not. Holding out whole cases
is the next thing to try. At the default weight the same drift costs 0.002.

Identifier probes still compare consecutive versions. On the synthetic corpus they fall from 0.42 to 0.19 while dense held-out MRR
rises from 0.65 to 0.80 and hybrid MRR stays at 0.99. An early best version could therefore stop useful training.

A pair of which only the query or only the document is held out is not used. With four pairs per query, three seeds of
`benchmarks.aggregation_quality` fell from 0.878-0.880 to 0.872-0.877.

## Weights trained before the split changed

An upgrade test showed a fault of holding out documents. Release 0.1.0 held out queries, so its model had been trained on 15 of 16
of the newly held-out pairs. On four sites with 600 synthetic pairs each, it scored an MRR of 0.148 on its own held-out pairs and 0.477 on the new
ones. Candidates scored 0.24 as they forgot those pairs. Five of six rounds were rejected, which also delayed hybrid ranking, and the old
model stayed the reference.

| Option | Judgement |
|---|---|
| Skip the comparison in the first round | That round has no gate, and the next reference still remembers the pairs. Not built. |
| Evaluate on pairs that both rules hold out | 1 in 256 pairs, about 9 queries in this test. Not built. |
| Keep the old rule for descendants of old rounds | Chosen. The manifests already show the descent. Those models keep the old rule's blindness to overfitting. |

## Identifier probes at 40 sites

A run with 400M documents rejected its ninth round, the first with [omitted terms](omitted-terms.md): `origin_identifier_mrr` fell from 0.341 to 0.247.
The upgrade was suspected, wrongly. The probes rank densely and have one word, and the encoder, training and the gate had not changed.
One simulation of 40 sites with 5,000 synthetic pairs each, without a gate, masking or the vocabulary, scored each version under both lexical formats:

| Rounds | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Probe MRR, equal in formats 1 and 2 | 0.344 | 0.468 | 0.408 | 0.352 | 0.309 | 0.277 | 0.258 | 0.246 | 0.236 | 0.232 | 0.226 |
| With other numbers at each site | 0.329 | 0.457 | 0.397 | 0.340 | 0.299 | 0.271 | 0.250 | 0.237 | 0.230 | 0.227 | 0.224 |
| Under hybrid ranking | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

It is not noise either: four sets of numbers differ by at most 0.02, and the decline is monotonic. Training really costs dense ranking a third of its identifier MRR, and with 5,120 probes
the limit is about 0.26. After a rejection the next round returns to the best version and halves the step, which explains that it can pass. So a large consortium
reaches this limit after six to nine rounds on this corpus, and should then expect further rejections. The run's earlier evaluations were not kept.

### The gate was wrong

A second simulation (40 sites, 5,000 pairs each, one run, every candidate accepted) scored what users get, as the MRR of 500 queries among 10,000 unseen documents.

| Round | 0 | 1 | 3 | 5 | 6 | 9 | 12 |
|---|---|---|---|---|---|---|---|
| The gate's dense probes | 0.338 | 0.464 | 0.344 | 0.271 | **0.252** | **0.224** | **0.217** |
| Queries like the training pairs, dense | 0.277 | 0.491 | 0.698 | 0.767 | 0.782 | 0.792 | 0.780 |
| The same, hybrid | 0.920 | 0.949 | 0.953 | 0.956 | 0.958 | 0.959 | 0.956 |
| A number alone, dense | 0.042 | 0.058 | 0.034 | 0.019 | 0.016 | 0.016 | 0.017 |
| An invented name alone, dense | 0.090 | 0.104 | 0.054 | 0.037 | 0.031 | 0.023 | 0.025 |
| Both, hybrid | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| That name with both words misspelt, hybrid | 0.029 | 0.023 | 0.022 | 0.022 | 0.022 | 0.022 | 0.021 |

The former rule rejects every round from the sixth (bold). It protected a search that no version can serve: even untrained, dense ranking finds a number among 10,000 long documents with an MRR of 0.04.
The probes look better only because they have 128 short texts. Identifier hits come from the term index under either ranking, also without `send_terms`, which the earlier decision had overlooked.

| Option | Verdict |
|---|---|
| Train on invented numbers | Measured earlier: the [probes got worse](hashed-encoder-training.md#convergence-with-many-sites) |
| Score both checks under the default ranking | The lexical part would hide a collapsed table, which only the probes reveal where no site holds out pairs |
| **Compare with the origin under the default ranking, and with the base densely** | Chosen. All twelve rounds pass. The largest fall in one round was 15%, against the limit of 20%. |

With `lexical_weight=0` the default ranking is dense, so such a consortium keeps the former limit.

## The gate as implemented

Each contributor measures the mean reciprocal rank (MRR) of the candidate and of the *reference*, the best version so far, on two tasks:

- **Held-out pairs.** A hash of the text keeps 1 in 16 documents out of training, and with them 1 in 16 queries. A site with
  pairs for fewer than ten documents holds out none. Up to 512 queries search their documents and 1,024 others.
  Weights that release 0.1.0 has trained keep its rule in all later rounds, because they have seen the other pairs: it holds out 1 in 16
  queries, but not their documents. The gate then cannot see a decline on untrained documents.
  An upload always gets the rule by documents, so return to such weights with a rollback.
- **Identifier probes.** Up to 128 of the site's documents get an invented account number, which is the query.
  Training lowers their dense score a little in every round, which [affects neither](release-gate.md#identifier-probes-at-40-sites) the default ranking nor identifier matches.

The coordinator pools the sums. It rejects a candidate that is non-finite, or whose MRR in any row is below the reference's by more
than the tolerance plus three standard errors. The tolerance is a share of the reference's MRR, or of 0.2 if that is more.

| Name in `evaluation` | Task and ranking | Tolerance for `release_gate_tolerance` = t | By default |
|---|---|---|---|
| `held_out` | Held-out pairs, default ranking | t² | 1% |
| `geometric_held_out` | The same as a geometric mean, which also shows changes below the first ranks. It needs 100 queries. | t² | 1% |
| `dense_held_out` | Held-out pairs, dense ranking | t | 10% |
| `identifier` | Identifier probes, dense ranking, against the round's base instead of the reference | 2t | 20% |
| `origin_identifier` | Identifier probes, default ranking, against version 1, or the upload from which the weights descend, also after a rollback. It applies if `identifier` fell at all, and those weights still exist. | 2t | 20% |

A candidate becomes the reference unless either mean of the default ranking is lower. So does every uploaded model and rollback,
and the newest released version if a restore has lost the reference's weights. A round fails if the sites that may hold the reference or origin stay silent for 10 s and are half or more.

## Tasks, tolerances and the reference

Each contributor measures the mean reciprocal rank (MRR) of the candidate and of the *reference*, the best version so far. It uses held-out pairs
(1 in 16 documents; none at a site with pairs for fewer than ten) and invented account numbers. The coordinator rejects a candidate that is non-finite, or whose
pooled MRR falls by more than [the tolerance](#the-gate-as-implemented) plus three standard errors:

| Name in `evaluation` | Task | Tolerance for `release_gate_tolerance` = t |
|---|---|---|
| `held_out`, `geometric_held_out` | Pairs, default ranking; the latter needs 100 queries | t² |
| `dense_held_out` | Pairs, dense ranking | t |
| `identifier` | Account numbers, dense ranking, against the round's base | 2t |
| `origin_identifier` | Account numbers, default ranking, against version 1 or the original upload | 2t |

A candidate becomes the reference unless either mean of the default ranking is lower. Every upload and rollback becomes the reference. A round fails if half
or more of the sites may hold the reference or origin and stay silent for 10 s.

A rejected version is never built, and the next round starts from the reference with half the step, down to an eighth after three
rejections in a row. `GET /v1/models` shows `rejection_reason` and `evaluation`, whose held-out `_base_mrr` figures are those of `reference_version`.

The gate does not see a decline on topics without pairs. For weights that release 0.1.0 trained, it sees none on untrained documents either.
Return to such weights with a rollback, because an upload would be evaluated on pairs that it has seen.

### The lexical weight

The setting `lexical_weight` goes into version 1, every uploaded model and every round's model; a rollback keeps the old weight.
The gate scores the reference with the same weight, so it does not reject a change of the setting.

Without the setting, sites also score the candidate with 0.75, 1, 2 and 4 times the encoder's default weight, but never below 1.
The round changes the weight if another raises the geometric mean by over 3%. Lower weights would miss misspelt names.
