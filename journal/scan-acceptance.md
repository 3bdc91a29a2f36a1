# The cost of the hybrid scan, against its targets

The changes are in [lexical-first-scan.md](lexical-first-scan.md), which has the roofline, [term-segments.md](term-segments.md), [omitted-terms.md](omitted-terms.md) and
[probing-by-list-count.md](probing-by-list-count.md). This entry measures them together: commit edbadf01 against c6df0b5, with corpus seed 7 and query seed 11.
Tuning used seeds 1 and 2. The real text's passages are the same under every seed.

`benchmarks.index.scan` alternates the builds every ten queries, on a Zen 5 virtual machine with a load of 40 to 70. Each build's recall is against its own exact search,
because new versions omit very frequent words. Ratios are of three runs.

| | Required, goal | Synthetic | Text | Notes |
|---|---|---|---|---|
| Mix at 10M, mean ms | | 7.09 to 0.82 | 21.0 to 2.05 | 60.3 to 1.99 |
| Ratio | 5, 10 | 8.7, 8.7, 8.3 | 10.2, 10.2, 10.3 | 28, 31, 30 |
| Slowest of the mix, ms | | 465 to 6.5 | 72 to 19 | 614 to 19 |
| Ratio for long queries | 2, 4 on text | 2.7, 2.8, 2.8 | 6.2, 6.1, 6.1 | 9.0, 9.3, 9.6 |
| Ratio for short queries | | 5.2, 5.1, 4.8 | 11.5, 11.5, 11.6 | 39, 42, 41 |
| Ratio for absent words | | 1.3 to 1.4 | 1.2 to 1.3 | 1.5 |
| Peers at equal recall, at 3M | 2, 4 | 14, 10, 14 | 6.0, 5.7, 5.8 | 13, 11, 10 |
| Peers at recall 0.95, at 3M | | 3.8, 2.9, 3.9 | 4.3, 4.0, 4.2 | 8.8, 9.0, 8.7 |
| Recall of the mix; of the worst of 17 to 21 kinds | 0.95 | 0.9987; 0.980 | 0.9997; 0.978 | 0.9983; 0.972 |
| Bytes per row | +10%, -25% | -5% | +4% | -3% |
| Build CPU of terms and segments, one run | +10%, -25% | -24% | -14% | -16% |

Half of the synthetic mix's old cost was its 25 identifier queries. The new bytes count the resident end of a term segment twice, by 20 to 60. An earlier series, of commit 3728e073,
gave 8.9, 8.7, 8.7 / 10.3, 10.0, 10.4 / 30, 28, 30; the peers, the builds and the next table are of that commit. The peers ran at 3M for lack of time, and on notes' short queries they reached
only 0.962. Dense ranking is up to 24% slower on the synthetic corpus. nDCG@10 was measured for the omitted words only; the estimates miss under 0.2% of the mix's hits.

**Commit e9d60413 then removed the estimate that left the last candidates unscored,** because it missed clusters of copies. None of the corpora here showed that fault. Only text was measured
again (commit 9461c1c3, 500 queries): the mix is 9.4, 9.7 and 9.6 times cheaper (21.6 to 2.23 ms), and long queries 4.0, 3.9 and 3.8 times, both at a recall of 1.000. So text meets both requirements, and just misses both goals.

## Before the first round, and the frozen backbone

| Mean ms of the mix, c6df0b5 to new | Synthetic | Text | Notes |
|---|---|---|---|
| 1M, the first model (corpus seed 1) | 6.27 to 1.05 | 4.57 to 0.73 | 7.92 to 0.92 |
| 1M, trained (a separate run) | 1.32 to 0.22 | 2.87 to 0.54 | 7.03 to 0.49 |
| 260,000, frozen MiniLM at weight 1 | | 2.40 to 1.26 | |

A scan under the first model now costs less than one under a trained model did. **It still costs 1.4 to 4.8 times a trained one:** without statistics every word has the same weight,
and scores must compare across sites, so a site cannot use its own. Starting the first round earlier was not built. Sites report their counts to one digit, so a long load
should already count as ended between two steps.

MiniLM gains only 1.9 times, and nothing for frequent words or k=1,000: at weight 1, the inner product decides more of the order. Its lowest recall was 0.973.
It encoded 54 documents/s per core, which limited the size.

## Why the running system cost more than the scan

A site of 1.5M synthetic documents with three replicas and writes, on four saturated cores. The isolated rows ran on the nodes' own files. The running row is the profile's share of the
native scan, with `memmove` and thread-local storage for c6df0b5. One run each, in ms per query.

| | c6df0b5, 100 queries/s | Before the estimates of the hybrid kernel, 200 queries/s |
|---|---|---|
| A tight loop on one replica | 2.0 | 0.8 |
| Three replicas in turn, with pauses of 10 ms | 2.7 | 1.1 |
| Times the scans per query: hedges, and the driver's checks of writes | 3.4 (1.27) | 1.2 (1.12) |
| Running | 4.5 | 1.2 |

Cold caches cost 1.35 times, and repeated scans 1.27 times. A further 1.3 times of c6df0b5 stays unexplained, and the new scan does not show it. Wrong guess: small pages. Nearly all mapped files had huge ones.
The nodes' other 4.4 ms were Python (2.1), the kernel (1.2) and RocksDB (0.4), so at this size the scan is no longer the main cost.

## The 30M site

**The target, a p99.9 of 50 ms at 3,000 queries/s, is missed.** Commit 92796468, `--profile site --seed 7 --nodes-per-site 6 --no-migration`, three replicas and four gateway processes,
on a 32-core EPYC machine without AVX-512 and without stolen time. Its disk held the 43 GB of documents, and a tmpfs with huge pages the 60 GB of indexes. One run of 30 s each:

| Queries/s, stalls | Misses | p50, ms | Cores of nodes, gateways | Repeated shard scans | Recall@10 |
|---|---|---|---|---|---|
| 1,500, both | 28% | 388 | 10.4, 2.6 | 21% | 0.9995 |
| 1,500, none | 20% | 426 | 10.7, 2.6 | 11% | 0.9985 |
| 3,000, both | 80% | | 10.9, 3.4 | 31% | 0.9995 |
| 3,000, none | 84% | | 10.9, 3.5 | 34% | 1.0 |

The nodes used the same CPU at both rates while half of the machine was idle, so CPU was not the limit. The run recorded too little to say what was. Candidates: document reads from disk, since
documents, indexes and heaps needed 117 of 128 GiB; hedges that continue in a standing queue; and four gateway processes near saturation in bursts. Even without that limit, 7.1 ms per query in the nodes
would need 21 cores at 3,000 queries/s, and twice that in a burst. Of it, the scan was 57%, mostly sparse postings (`collect_matches` 19%, `refine_matches` 14%), the kernel 20%, Python 12% and RocksDB 5%.

The load ran at 54,000 documents/s. The segments' merges had not ended 12 minutes later, and a restart repeated them for about 7 more, which cost the first run.

### The cause: a convoy at the GIL

[grouped-reads.md](grouped-reads.md) continues this section.

Commit 507e707a ran the site again, with nine gateways and all documents in memory ([figures](../docs/performance/large-site.md)). It still missed 25% of 1,500 queries/s, with 13 idle cores and no disk read.
The nodes' event loops used less CPU as the rate rose, down to 0.2 cores each. A site of 4M documents collapsed alike, so the scan was not the limit.

Its loop spent 46% of its time in TLS reads and writes, which release the GIL, and 22% in waking threads. A node on 32 cores had 16 Python threads for reads by row, 16 for short scans and 8 for long ones.
The loop queues behind all of them, and on a virtual machine each hand-off must wake a halted core. Single runs of 10 s at 4M, commit 5ff22c30, each row with the changes above it:

| Variant | Misses at 2,000/s | At 3,000/s |
|---|---|---|
| Unchanged | 54% | 96%, 98% |
| Two threads for reads by row | 40% | 98% |
| Four Python threads each for short and long scans | 15% | 48% |
| Four native threads too, so that a busy node divides fewer scans by shards | 0, with a p99 of 981 ms | 19% |
| A switch interval of 5 ms instead of 0.5 | | 72% |

We kept the Python limits and the fourth row's rule for dividing, but one native thread per core: four would cap a large node's scans. At 2M documents (commit b0820fbc), that combination missed no query, at a p50 / p99 of
16 / 254 ms for 1,000 queries/s, 23 / 351 for 1,500 and 54 / 406 for 2,000. Four native threads were no better: 32 / 255 and 82 / 528. **So the collapse is gone at that size, but the tail remains unexplained,** with over half of the cores idle.
The next step is to read documents and to search identifiers in the native threads, so that a short search needs no Python thread.

**Wrong guesses.** On the development machine four gateways saturated first, and documents on disk doubled the misses. Both are limits too, but neither was the ceiling.

Even without the convoy, the nodes' 8.5 ms and the gateways' 3 ms per query need 34 cores at 3,000 queries/s, and twice that in a burst. One 32-core machine cannot meet this row.

## A second series, on fresh seeds

Corpus seed 13 and query seed 17, at 10M documents on an Emerald Rapids virtual machine with a load of 25 to 55. The kernel scores every candidate, and its deep vector searches were still complete.

| c6df0b5 / new | Required | Synthetic | Text | Notes |
|---|---|---|---|---|
| Mix of 600, mean ms | | 5.44 / 1.11 | 19.7 / 2.44 | 63.7 / 2.59 |
| Ratio, three runs | 5 | **4.9, 4.9, 4.8** | 8.3, 8.1, 8.0 | 24, 25, 25 |
| Ratio for long queries | 2 on text | 2.4, 2.4, 2.3 | 3.8, 4.0, 3.7 | 9.1, 9.2, 9.1 |
| Lowest recall of any kind | 0.95 | 0.978 | 0.960 | 0.979 |
| Bytes per row | +10% | -5% | +4% | -4% |
| Build CPU | +10% | -10% | -6% | -2% |
| Measured / roofline | | 3.4 | 5.0 | 4.5 |

**The synthetic mix misses its ratio narrowly.** The final kernel gave 4.8, 4.9 and 5.0 on corpus seed 19 and 1,000 queries of seed 23. Short queries gain only 4.1 to 4.3 times there. The rest of the ratio comes from a few
identifier queries that took c6df0b5 500 ms, so it follows their number: 25 in the first series' 1,000, and 6 in 600 and 16 in 1,000 here. The peers were not measured again.
The roofline is that of [lexical-first-scan.md](lexical-first-scan.md#distance-to-the-roofline), from a Zen 5's memory, and scaled from 3M for the synthetic corpus.

## nDCG@10 end to end

`benchmarks.ranking_quality`: 2,000 paired queries through the API of one site of 300,000 documents, after three rounds under each build.

| | c6df0b5 | eb1f7d0e | Difference (standard error) | Default against `exact` |
|---|---|---|---|---|
| Synthetic | 0.7623 | 0.7533 | -0.0090 (0.0015) | 0.0000 |
| Notes | 0.6694 | 0.6715 | +0.0021 (0.0011) | -0.0001 |

The first difference is above the limit of 0.005, but each cluster trains its own model. Two more trainings per build, searched by brute force with the same queries, gave 0.7565 and 0.7574 against 0.7567 and 0.7559.
So the three synthetic pairs average -0.003, and one build's trainings differ by up to 0.006. With equal vectors, omitting terms costs at most 0.0003 on each of four models.

### Six more pairs do not show the loss of 0.009

Each pair trained a new cluster under each build: one site, 200,000 synthetic documents of seed 7, three rounds and the same 2,000 queries. The new builds were those of the hour in which
[sketches](vector-sketches.md) landed, all with sketches.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| c6df0b5 | 0.7701 | 0.7706 | 0.7678 | 0.7709 | 0.7691 | 0.7713 | 0.7700 |
| New | 0.7672 | 0.7692 | 0.7707 | 0.7700 | 0.7694 | 0.7668 | 0.7689 |

The difference is -0.0011, with a standard error of 0.0010 over the pairs, so a loss of 0.005 is four standard errors away. A single pair has a deviation of 0.0026, twice what the sampling of queries explains.
The earlier -0.009, of another build and 300,000 documents, is three such deviations from this mean. It is not reproduced, and the present build has no loss near the limit.
The default search was within 0.0001 of `exact` in every cluster.

## The final series

The kernel with [sketches and clipped postings](vector-sketches.md), against c6df0b5: corpus seed 29, query seed 31, 10M documents, 1,000 queries, three alternated runs on an Emerald Rapids
virtual machine with a load of 15 to 60. [The manual](../docs/performance/scan.md) has the new times.

| c6df0b5 / new | Required, goal | Synthetic | Text | Notes |
|---|---|---|---|---|
| c6df0b5's mix: mean / p99 / slowest ms | | 6.97 / 25 / 558 | 24.3 / 65 / 83 | 84.5 / 849 / 902 |
| The new build's slowest | | 14 | 25 | 24 |
| Ratio of the mix | 5, 10 | 7.8, 8.0, 8.2 | 9.1, 9.5, 9.4 | 30, 31, 30 |
| The same with AVX2 only, in both builds | | 8.3, 8.3, 8.2 | 7.2, 7.2, 7.1 | 22, 21, 22 |
| Ratio for short queries | | 4.7, 4.8, 5.0 | 9.7, 10.2, 10.1 | 35, 35, 35 |
| Ratio for long queries | 2, 4 on text | 2.6, 2.8, 2.9 | 6.5, 6.5, 6.5 | 9.0, 9.3, 9.2 |
| Peers at equal recall, at 3M | 2, 4 | 17, 17, 17 | 5.9, 6.0, 5.7 | 12, 12, 12 |
| Peers at recall 0.95 | | 5.0, 5.0, 5.1 | 4.3, 4.2, 4.3 | 7.8, 7.4, 7.2 |
| Lowest recall of a hybrid kind, of 40 queries (20 for identifiers) | 0.95 | 0.980 | 0.970 | 0.980 |
| Of a dense kind | 0.95 | 0.988 | 0.975 | **0.925** at k=1 |
| Bytes per row | +10%, -25% | -1% | +9% | +1% |
| Build CPU, one run | +10%, -25% | -9% | 0% | -6% |
| Measured / roofline | | 2.7 | 5.3 | 4.8 |

**The synthetic ratio still depends on the identifier queries.** This seed has the mix's nominal 2% of them, which took 44% of c6df0b5's time. Without any, the ratio would be 4.6; the second series' short queries had 4.1 to 4.3.
The goal of 10 is met on notes only, and those for memory and builds nowhere. The roofline is the second series', of 0.33, 0.49 and 0.58 ms, and was not calculated again for sketches.

**The dense recall of 0.925 was sampling error:** three of 40 queries. The same segment, built again, missed the same share of those with and without its sketches. On 960 further queries it had 0.985 at k=1 (standard error 0.004)
and 0.987 at k=10, again with and without them.
