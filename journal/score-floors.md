# Score floors

## Problem

Each site is calibrated to find its own top 10, so the merged recall over 40 sites was 0.995 or more, against a
requirement of 0.95. Most of that work finds hits that the merge discards.

## Options

| Floor | Consequence |
|---|---|
| The own site's k-th score | A true lower bound, but it adds a serial exchange and discloses a score of this query. Sites differ in topic, so it is also weak. Not built. |
| A lower `recall_target` at every site | Also lowers the recall of a search that is filtered to one site. Not built. |
| A quantile of recent merged k-th scores | No serial step. Unusual queries lose recall unless they are detected. |

The index benchmark, 4M vectors at 40 sites, two data sets:

| Quantile | Recall@10 | ms per query at batch 1 / 4 / 16 |
|---|---|---|
| none | 0.996, 0.995 | 2.6 / 2.3 / 1.7, 6.8 / 4.2 / 3.2 |
| 0.05 | 0.971, 0.982 | 2.4 / 1.4 / 1.0, 3.6 / 3.2 / 2.2 |
| 0.25 | 0.925 | 1.8 / 1.1 / 0.7 |

The loss falls on the few queries below the floor, which for an analyst are the rare and interesting ones. So a
query that ends more than 0.035 below its floor is repeated without one. Repeats double the latency and must stay
well under 1%. In recorded traffic the 0.2nd, 1st and 5th percentiles of the 10th score were 0.353, 0.373 and 0.401,
which led to the 2.5th percentile and that tolerance. Identifier queries score lower (median 0.41 against 0.52)
and get no floor.

## Result in the cluster

0.5% of the queries were repeated. Recall@10 was 0.997 to 0.999 in three runs, and 0.969 in one run just after a
restart, for a reason we did not find. **We could not measure a CPU gain in the cluster:** nodes used 14.2 ms per
query before and 15.0 ms after, at 1,000 queries/s, on a loaded machine. We kept floors on the strength of the index
benchmark, since scans dominate at production size. That comparison should be repeated on an idle machine.

## The queries near the floor

The mean hid a loss. `benchmarks.index.floors` replays `ScoreFloors` over 40 sites with 4M vectors, and compares the
queries near their floor with exact search. No sampled query had its top 10 in one site, so the benchmark also moves
each top 10 into one site and rebuilds. Recall@10, with the same queries' recall without floors in brackets:

| Design | Repeated | Uniform sample | Top 10 in one site | Below the floor, within the tolerance |
|---|---|---|---|---|
| Quantile 0.025, tolerance 0.035 (above) | 0.29% | 0.986 (0.996) | 0.976 (0.990) | **0.796** (0.969) |
| The same, tolerance 0.02 | 0.75% | 0.988 | 0.978 | 0.865 |
| The same, tolerance 0.01 | 1.33% | 0.989 | 0.979 | 0.926 |
| No narrowing, quantile 0.01, tolerance 0.015 | 0.31% | 0.996 (0.997) | 0.992 (0.993) | 0.933 (0.959) |
| **No narrowing, quantile 0.005, no tolerance** | 0.50% | 0.996 (0.997) | 0.991 (0.992) | none: all are repeated |

Our first guess, tighter constants, was wrong. A floor also narrowed the probe, and that lost hits *above* it: for
the lowest 5% of queries, a floor equal to the true 10th score gave 0.841, and only one 0.08 lower gave 0.956. A
floor now limits only the rerank and the widening, and the first figure became 0.965.

With the last design, queries within 0.02 above their floor have 0.964 (0.969), or 0.922 (0.931) with their top 10
in one site. The repeated 0.5% have 0.929, which is the index's own recall: the queries with the lowest scores are
its hardest, and the target is a mean.

The price is most of the gain. Short queries at batch 4, three alternated runs on a shared machine:

| Floor | Postings | Reranks | CPU ms per query |
|---|---|---|---|
| None | 963,000 | 25,700 | 5.9, 6.4, 5.9 and 6.0, 5.7, 6.2 |
| 0.464, narrowing (before) | 787,000 | 16,600 | 5.2, 4.6, 4.4 |
| 0.464, no narrowing | 947,000 | 17,600 | 5.2, 5.5, 5.7 |
| 0.444, no narrowing (about the present floor) | 956,000 | 21,300 | 5.9, 5.7, 6.3 |

On this model floors now save 17% of the reranks and no CPU time that we could measure.

## Decision

Gateways send no floors. The safe variant saved nothing that we could measure, repeated 0.5% of the queries, which
is half of the p99 allowance, and disclosed a statistic of earlier results. Floors were then removed from the scan. Commit
0a2dbc9 has the scan with floors, the policy (`benchmarks/alternatives/score_floors.py`) and `benchmarks.index.floors`.
They may pay with a model whose k-th scores vary less.
