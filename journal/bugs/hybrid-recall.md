# Hybrid ranking missed its recall target

**Found by** the independent stress test: recall was 0.86 at k=100, 0.72 at k=1000, 0.8 with one common term, and 0 for the query `card`
without term statistics. P8 promises 0.95 for every kind of search.

**Cause.** A query read a budget of postings and scored about 120 + k of their rows ([hybrid-search.md](../hybrid-search.md)). That budget was
tuned for k=10 and typical questions. It also counted dead and filtered postings, and read an oversized term only in the oldest rows.

**Fix.** The budget is gone. Every search uses the MaxScore bound that only exact searches had: no row outside the dense hits has a
higher inner product than the last of them. So the only possible miss is one of the dense search, which each build calibrates. The dense
search takes at least 10 rows, the rank of that calibration. Candidates are scored after each window of 32,768 rows, which raises the
threshold early and bounds the queue.

| Option | Judgement |
|---|---|
| A budget that grows with k | Not built. The earlier tuning shows that each corpus needs another one. |
| Calibrating the budget at each build | Not built. It cannot cover filters or queries of frequent words. |
| Scanning all vectors | Seen by accident, while a restarted node rebuilt its segments: 30 to 90 ms per query |

**Measurements.** `benchmarks.index.hybrid_recall`, one run each: 1.5M documents of three real sentences at one node, 50 queries per
cell. The machine was shared, and busier in the later runs (load average 20 to 32). Those also include the checksums of
[index-damage-while-running.md](index-damage-while-running.md); the two costs were not measured apart.

Before, without statistics:

| Recall / node CPU ms | Banking77 | SQuAD | SciFact | Frequent words |
|---|---|---|---|---|
| k=1 | 0.980 / 2.0 | 1.000 / 2.0 | 0.880 / 2.2 | 0.720 / 1.4 |
| k=10 | 0.904 / 2.0 | 0.986 / 2.6 | 0.808 / 2.8 | 0.630 / 2.0 |
| k=100 | 0.789 / 4.2 | 0.886 / 5.4 | 0.640 / 5.4 | 0.505 / 4.8 |
| k=1000 | 0.638 / 22.6 | 0.678 / 24.8 | 0.452 / 24.4 | 0.432 / 23.2 |
| frequent term | 0.950 / 3.0 | 0.942 / 2.6 | 0.868 / 2.8 | 0.692 / 2.4 |
| frequent phrase | 0.852 / 12.8 | 0.976 / 12.8 | 0.780 / 11.0 | 0.568 / 10.8 |
| filter, 50% | 0.910 / 3.2 | 0.992 / 3.6 | 0.822 / 3.6 | 0.628 / 3.2 |
| group_by | 0.930 / 3.2 | 0.992 / 4.8 | 0.830 / 5.2 | 0.650 / 4.8 |

After:

| Recall / node CPU ms | Banking77 | SQuAD | SciFact | Frequent words |
|---|---|---|---|---|
| k=1 | 1.000 / 6.2 | 1.000 / 3.8 | 1.000 / 7.4 | 1.000 / 7.0 |
| k=10 | 1.000 / 6.8 | 1.000 / 4.2 | 1.000 / 8.2 | 1.000 / 6.6 |
| k=100 | 1.000 / 10.6 | 1.000 / 9.2 | 1.000 / 12.4 | 1.000 / 11.0 |
| k=1000 | 1.000 / 33.6 | 1.000 / 34.8 | 1.000 / 39.4 | 1.000 / 32.8 |
| frequent term | 1.000 / 8.4 | 1.000 / 5.0 | 1.000 / 9.0 | 1.000 / 8.4 |
| frequent phrase | 1.000 / 26.6 | 1.000 / 17.4 | 1.000 / 24.8 | 1.000 / 20.8 |
| filter, 50% | 1.000 / 8.4 | 1.000 / 5.4 | 1.000 / 8.4 | 1.000 / 8.6 |
| group_by | 1.000 / 10.4 | 1.000 / 8.2 | 1.000 / 12.8 | 1.000 / 11.4 |

Before, with statistics:

| Recall / node CPU ms | Banking77 | SQuAD | SciFact | Frequent words |
|---|---|---|---|---|
| k=1 | 1.000 / 2.0 | 1.000 / 1.6 | 0.980 / 1.8 | 0.660 / 1.6 |
| k=10 | 0.974 / 1.8 | 0.992 / 2.4 | 0.946 / 2.4 | 0.610 / 2.2 |
| k=100 | 0.903 / 4.8 | 0.955 / 5.4 | 0.876 / 5.8 | 0.536 / 5.2 |
| k=1000 | 0.758 / 26.6 | 0.753 / 27.0 | 0.713 / 29.6 | 0.532 / 27.2 |
| frequent term | 0.988 / 3.2 | 0.986 / 2.4 | 0.964 / 3.8 | 0.708 / 3.4 |
| frequent phrase | 0.944 / 14.8 | 0.992 / 13.8 | 0.930 / 14.4 | 0.588 / 12.2 |
| filter, 50% | 0.970 / 3.4 | 0.992 / 4.4 | 0.968 / 3.8 | 0.632 / 4.0 |
| group_by | 0.978 / 5.4 | 0.994 / 5.6 | 0.958 / 5.4 | 0.616 / 5.4 |

After:

| Recall / node CPU ms | Banking77 | SQuAD | SciFact | Frequent words |
|---|---|---|---|---|
| k=1 | 1.000 / 5.4 | 1.000 / 3.4 | 1.000 / 6.6 | 1.000 / 5.6 |
| k=10 | 1.000 / 6.2 | 1.000 / 3.4 | 1.000 / 7.0 | 1.000 / 6.0 |
| k=100 | 1.000 / 11.2 | 1.000 / 8.2 | 1.000 / 12.2 | 1.000 / 10.4 |
| k=1000 | 1.000 / 37.2 | 1.000 / 36.0 | 1.000 / 40.6 | 1.000 / 34.2 |
| frequent term | 1.000 / 8.4 | 1.000 / 4.4 | 1.000 / 7.8 | 1.000 / 7.0 |
| frequent phrase | 1.000 / 26.4 | 1.000 / 17.6 | 1.000 / 22.4 | 1.000 / 18.0 |
| filter, 50% | 1.000 / 7.6 | 1.000 / 4.8 | 1.000 / 7.8 | 1.000 / 6.8 |
| group_by | 1.000 / 9.4 | 1.000 / 5.4 | 1.000 / 9.8 | 1.000 / 7.4 |

After two more rounds with 15,000 Banking77 pairs, every cell for Banking77 and for frequent words was also 1.000, at 3 to 27 ms.
No pretrained encoder was measured at this size.

**Small topics** were suspected of lower recall at a large site, because a codebook trains on a sample. That did not reproduce. The same node got 150
topics of 1 to 30 documents, each topic with its own 25 invented words, and built its index again. Recall at k = 1 / 10 / 100, one query per topic:

| Model | Dense | Hybrid |
|---|---|---|
| Statistics only | 0.980 / 0.977 / 0.980 | 1.000 / 0.996 / 0.994 |
| Trained | 0.973 / 0.971 / 0.972 | 1.000 / 0.997 / 0.987 |

**Cost.** 1.4 to 3.4 times the node's CPU at k=10 and this size. The time for frequent words grows linearly with a node's rows.
The scan alone, on 100,000 synthetic documents (`benchmarks.index.hybrid`; one run before, two after), rose from 153 µs per query to 378 and 448 with
statistics, from 205 to 987 and 808 without, and from 102 to 117 and 118 for dense ranking.
No format or protocol changed. The runs on separate machines were not repeated.

**Tests.** `test_search_of_segments_reaches_the_recall_target` and `test_search_omits_no_row_if_the_dense_hits_are_exact` in
`tests/terms/test_hybrid_scan.py`. They replace the three tests of the budget.
