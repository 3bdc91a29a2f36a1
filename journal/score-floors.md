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
