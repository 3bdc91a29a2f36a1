# Reading postings first, and searching vectors on demand

**Problem.** Commit c6df0b5 ran the vector search for every hybrid query, read nearly every posting, and scored a vector for
each row that loose bounds could not exclude. At 10M documents that took 22 ms on real text and 59 ms on templated case notes,
and up to 750 ms for an account number with a frequent word. The target of 400M documents at 3,000 queries/s allows about 2 ms.

**Method.** `python -m benchmarks.index.scan`, 1,000 queries of the mix with seed 2, which was also used for tuning. Times are CPU
ms on a busy Zen 5 virtual machine. Runs differ by up to 1.5 times, so compare within a table, whose variants alternated.

Reduced efforts other than the first search were [removed later](bugs/recall-on-templated-text.md), because they missed hits on templated text.

## The design

1. The inner product is at most the product of the norms. For most queries that bound is enough, because the k-th score is
   between 2 and 5. The vector search runs once the work that a lower bound would save has reached the search's own cost.
2. Each chunk of rows sums the essential lists, and then adds one list at a time to the rows that remain. Their number decides
   between reading that list and looking them up, so there is no fixed ratio. A row's value is always an upper bound, with a
   mask of its possible terms, so the last step leaves the exact score and `matched_terms`.
3. With frequent terms, a chunk first sums 8-bit levels for all rows. A bitmap adds 64 rows per instruction.
4. Two estimates may spend half of the misses that `recall_target` allows. The first vector search has 1/32 of the effort, and
   is completed if hits depend on it, or could with a slightly higher inner product. The last candidates stay unscored if an exponential tail, fitted to the inner products
   just scored, predicts few hits among them. That tail must also explain the dense bound, which guards against a topic with
   better vectors and fewer terms than the sample. This second estimate was [removed](#the-estimate-of-the-last-candidates-was-removed) after the measurements below.

## Gains

The first version had steps 1 and 2, and CRC32C. At 3M it was 3.8 (synthetic), 3.6 (text) and 3.5 (notes) times cheaper than c6df0b5.
Each row below changes one thing in the final kernel. All have one term segment per shard, and [omit frequent terms](omitted-terms.md).

| Mean ms of the mix | Synthetic 3M | Text 10M | Its long queries | Notes 10M |
|---|---|---|---|---|
| Final | 0.35 | 2.24 | 5.8 | 1.75 |
| Always search vectors first | 0.49 | 7.78 | 14.9 | 2.53 |
| No partial first search | 0.38 | 3.28 | 14.9 | 1.89 |
| Score every candidate | 0.35 | 2.44 | 7.7 | 1.74 |
| Only one complete vector search; the slowest query in brackets | 0.36 (16, was 7) | 2.29 (120, was 42) | 5.5 | 1.74 (27, was 24) |
| Full effort for deep vector searches | 0.35 | 2.26 | 5.5 | 1.74 |
| Levels only if a frequent term is essential | 0.34 | 2.40 | 5.6 | 1.83 |
| No maximum impact per list | 0.35 | 2.26 | 5.7 | 1.99 |
| No verification of postings | 0.33 | 2.10 | 5.4 | 1.65 |
| The final k-th score known in advance | 0.29 | 1.75 | 4.7 | 1.48 |
| AVX2 | 0.37 | 3.94 | 6.0 | 3.11 |
| Portable | 0.61 | 6.99 | 11.5 | 7.43 |

| Measured separately | Effect |
|---|---|
| Bitmaps and summaries, at 3M | Notes 5.5 to 3.2, synthetic 0.83 to 0.65, text unchanged; consecutive runs |
| Translate impact codes before expanding them, without the zeroing form of `vpexpandb` | 30% less time for levels |
| Windows of 16,384 rows instead of up to 65,536, with cold caches | Short synthetic queries 0.64 to 0.46, text 1.88 to 1.56 |
| Levels chosen less often without AVX-512 | 10% to 14% less than the last two rows above |
| Lower effort for deep searches, for an identifier with a frequent word | 8.9 to 6.6 (synthetic), 6.6 to 4.7 (notes), with all terms scored |

Recall was 0.9995, 0.9996 and 0.9974 for the mix, and 0.996 for long text queries. The lowest of any kind of search was 0.974 at weight 8 and
0.970 at weight 1, for queries that only the vector search can answer. Without the guard in step 4, long text queries read 21% fewer
vectors and missed four times as many hits.

At first, the partial search was completed only if one of its own hits was in the result. That is blind to a single missed row: at weight 1 and
k=1, recall on text was 0.964. With the tail it is 0.989, which costs up to 5% at weight 8. The tables do not include that change.

On seed 3, which was not tuned on, in three runs alternated with c6df0b5:

| Mean / p99 / slowest ms of the mix | c6df0b5 | New | Ratio | Ratio for long queries | Recall |
|---|---|---|---|---|---|
| Synthetic 3M | 2.5 / 8.7 / 147 | 0.38 / 1.0 / 4.6 | 6.6, 6.8, 6.8 | 2.5, 2.8, 2.8 | 0.9994 |
| Text 10M | 17.8 / 48 / 64 | 1.74 / 7.7 / 15 | 10.2, 10.3, 10.2 | 6.6, 6.7, 6.6 | 0.9995 |
| Notes 10M | 61 / 592 / 814 | 2.09 / 11 / 35 | 28, 30, 29 | 9.4, 10.2, 9.5 | 0.9988 |

Queries without a present term gain only 1.3 to 1.9 times, because they are a vector search.

## The slowest queries

They are decided by the inner product among many rows of equal terms, or have almost no terms. The limit of the vector search grows four times
whenever the candidates have cost as much as it would. With all terms scored, an identifier with a frequent word fell from 30 ms (at most 161) to 5.5 (10)
on synthetic 3M, and an account query on notes from 62 (193) to 4 (19). The slowest of the mix at 10M takes about 40 ms on text and 24 on notes.

A search takes a time limit, and refuses to start a vector search that would not fit. The node then divides it by shards. For the 15 slowest
of 1,000 queries at 10M, as latency / CPU:

| Parts | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Text | 14.8 / 14.8 | 8.4 / 15.0 | 6.4 / 19.8 | 5.8 / 34.8 |
| Notes | 12.4 / 12.4 | 6.9 / 12.8 | 4.3 / 15.1 | 2.9 / 17.4 |

Threads inside the kernel would share the k-th score, but half of these queries' time is one vector search, which shards divide too.

## The estimate of the last candidates was removed

A comparison of a cluster with a brute-force model had a mean recall of 0.999, but one query repeatedly reached only 0.61 to 0.8, for k from about 250 to 650.
About 200 documents equalled that query. They had an inner product of 1, and a lower BM25 than the scored candidates, whose inner products were about 0.3.
The tail allowed for one such row, so they stayed unscored. With 200 equal vectors in the last rows of a constructed index, recall was 0.23.
Recently loaded template letters have that form.

| Option | Result |
|---|---|
| Use the estimate only after a vector search | 5 of 50 values of k still missed rows, instead of 19; the lowest recall was 0.74 |
| **Score every candidate** | None did. `benchmarks/alternatives/hybrid_kernel/unscored-candidates.patch` restores the estimate. |

| Mean CPU ms at 10M, with and without the estimate | Synthetic | Notes | Text |
|---|---|---|---|
| Short queries | 0.60, 0.65 | 1.52, 1.69 | 1.42, 1.50 |
| Long queries | 1.33, 1.45 | 7.8, 8.4 | 3.9, 5.9 |
| Only frequent words | 1.17, 1.67 | 2.78, 2.92 | 3.74, 4.29 |
| Absent words, which the change cannot affect | 0.85, 1.09 | 2.46, 2.44 | 7.20, 8.15 |

These are single concurrent runs on a busy machine, and the last row shows their noise. The alternated row "Score every candidate" above is more exact: 0% to 9% for the mix, and 33% for long text queries.

## Spending the recall

The mix has a recall of 0.999, and 0.95 is required. Each variant alternated with the unchanged kernel on an Emerald Rapids virtual machine, with 600 queries of the mix.
Cells are the change in CPU time, and the recall relative to that kernel.

| Variant | Synthetic 10M | Notes 3M | Text 3M |
|---|---|---|---|
| Bound an unread term by a saturation of 0.7 | -3%, 0.990 | -2%, 1.000 | -2%, 1.000 |
| Of 0.6 | -9%, 0.938 | -5%, 0.998 | -7%, 0.995 |
| Choose the essential lists for a 1.5 times higher score | +1%, 0.952 | -8%, 0.967 | -3%, 1.000 |
| Start with a dense bound of 0.8 | -14%, 0.966 | -19%, 0.855 | -14%, 1.000 |

**So the mix cannot buy time with recall.** Hits have their terms at high impacts, so lower bounds lose them first, and a list that is no longer essential is read anyway to refine the others.

The gap pays only for a rare or absent term beside a word in 17% to 34% of the rows, which repeats the vector search at limits of 40, 160 and 640. For 100 such queries at 4M synthetic documents,
as mean / slowest ms and relative recall:

| Variant | Weight 8 | Weight 1 |
|---|---|---|
| Unchanged | 5.7 / 16 | 7.1 / 14 |
| Lower the bound by two spreads after a search | 4.4 / 10, 0.990 | |
| Defer deeper searches to the end, and choose the cheapest limit | 7% slower | 39% slower |
| A tenth of the effort for every optional deep search | 3.6 / 8, 0.995 | 0.81, on 30 queries |
| That, completed if the tail predicts 0.3 k hits above the bound | 4.3 / 20, 0.995 | 8.1 / 19, 0.993 |
| That with 0.5 k, and only while the k-th score is 20 spreads above the bound | 3.9 / 10, 0.995 | |

We kept the last, and also count the hits that only the partial search found. On other queries, against exact search, it is 1.34 to 1.41 times cheaper for that kind, at a recall of 0.988 instead of 0.997. At weight 1,
queries of frequent words are 1.4 times cheaper, at 0.973 instead of 0.997. **The slowest of that kind still takes 15 ms,** because its search is repeated in full. A first guard counted only the
hits that the partial search had found, and reached 0.84: an off-topic query finds too few of them for a count.

## Distance to the roofline

One core read a cache line in 2.7 ns in long runs, 6.8 ns in runs of 4 KiB, and 13 ns in runs of 256 bytes. A candidate needs five lines.

| Mix | Postings | Candidates | Vector search, as measured | Roofline, ms | Measured | Ratio |
|---|---|---|---|---|---|---|
| Synthetic 3M | 0.26 MB | 440 | 0.04 | 0.10 | 0.35 | 3.5 |
| Text 10M | 4.5 MB | 1,500 | 0.20 | 0.49 | 2.24 | 4.6 |
| Notes 10M | 5.1 MB | 750 | 0.31 | 0.58 | 1.75 | 3.0 |

**What stands in the way is instructions, not bandwidth.** With the other hardware thread busy, one indexed load in the L1 cache took 0.7 ns,
and one indexed addition 0.9 ns, against 0.17 ns to stream a posting. Every sparse posting needs one to three of those. Going further needs fewer
postings: rows ordered by topic, so that blocks can be skipped, which would tie the term index to a model version.

## What did not pay

The first three are patches in [`benchmarks/alternatives/hybrid_kernel`](../benchmarks/alternatives/hybrid_kernel).

| Idea | Result |
|---|---|
| AVX-512 gathers and compression for sparse lists | No change. A gather takes 0.74 ns per lane on Zen 5, as a scalar load does. |
| Predict the k-th score from the rows scanned so far, and scan again if it was too high | 6% less on short synthetic queries and 10% on text, 3% more on notes. Up to 1% of the queries scanned twice; where related documents are adjacent, many more would. |
| Predict the best limit of the vector search from the queue's histogram | It ignores the rise of the k-th score. On notes, account queries at k=100 scored up to 1M vectors, and short queries at that k took 13 ms instead of 7. |
| Bound unread lists by their 97th percentile | 5% to 8% less for short queries at a recall of 0.996, and up to 26% more for long ones |
| Levels for every query | Long text queries took 10.9 ms instead of 6.2: one term suffices for a hit, so levels reject nothing, and all lists are read twice. |
| Deeper vector searches for long text queries | 7.0 ms instead of 4.1 at 3M. Their hits are far from the bound: 640 dense hits raise the recall of the best 3,000 candidates only from 0.93 to 0.98. |
| A cheaper partial search, at 1/200 of the effort | No gain for short queries, because it then runs for more of them |

**Wrong guesses.** The stalls in branch-free compaction looked like disabled store bypass; a microbenchmark showed none. Larger windows were meant
to save mispredictions for sparse lists, and did in a tight loop, but a running node finds the tables cold. The per-call parsing of term segments, the suspect
at small sites, is 1.5% of a search. A site of 100,000 documents takes 0.13 ms, against 0.43.

## Candidates as implemented

Every returned score is exact. A node scores the documents whose BM25 could lift them to the k-th score with the highest possible
inner product. It searches the [vector index](../docs/internals/vector-index.md) only if a document without scored terms could be a hit, or to lower that bound when
candidates are many. Unless the search is `exact`, a [sketch](vector-sketches.md) bounds each candidate's inner product first.

`recall_target` governs both rankings. A hybrid search spends up to half of the allowed misses on a [partial vector search](lexical-first-scan.md),
unless it is `exact`.

A replica that is [rebuilding its term index](../docs/reference/filters.md#the-read-limit) leaves hybrid searches to its peers. Dense
searches do not need that index.

## Recall and CPU time by kind of query

`python -m benchmarks.index.hybrid_recall` (see its `--help`) compares searches with `exact=true` at one node of 1.5M documents, each of three
random sentences from the data sets above. Each cell is one run of 50 queries, with the hashed encoder after
one round without pairs, on a busy AMD EPYC (Zen 5) virtual machine. Unless a row says otherwise, k is 10.

| Recall / node CPU ms | Banking77 | SQuAD | SciFact | Frequent words |
|---|---|---|---|---|
| k=1 | 1.000 / 0.6 | 1.000 / 0.2 | 1.000 / 1.2 | 1.000 / 0.4 |
| k=10 | 1.000 / 1.0 | 1.000 / 1.0 | 1.000 / 1.8 | 0.998 / 0.6 |
| k=100 | 1.000 / 2.8 | 1.000 / 2.6 | 1.000 / 3.8 | 0.999 / 2.2 |
| k=1000 | 1.000 / 21 | 1.000 / 20 | 0.999 / 31 | 1.000 / 18 |
| frequent term | 1.000 / 1.0 | 1.000 / 1.2 | 1.000 / 2.6 | 0.998 / 1.2 |
| filter, 50% | 1.000 / 1.4 | 1.000 / 1.6 | 1.000 / 2.4 | 1.000 / 1.4 |
| group_by | 1.000 / 3.4 | 1.000 / 3.0 | 1.000 / 3.6 | 0.998 / 3.8 |

Without term statistics, recall is at least 0.998, and k=10 takes 0.8 to 2.8 ms. `python -m benchmarks.index.scan` measures the scan alone.
[term-index.md](term-index.md#measurements) has the size of the term index.
