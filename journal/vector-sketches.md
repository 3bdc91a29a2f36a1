# Sketches, clipped postings and the slowest queries

**Problem.** On separate machines about 1% of the queries took 45 to 55 ms at 9M documents per node, and set the consortium's p99
([replica-set-cost.md](replica-set-cost.md)). They had a rare or absent term beside a frequent word that the model does not [omit](omitted-terms.md).
The mean on the synthetic corpus was also only 4.9 times below that of c6df0b5, where 5 is required.

**Method.** CPU ms of one thread with the AVX2 kernels, which the consortium's Zen 3 machines use, on a busy Emerald Rapids virtual machine. Tuning used corpus seed 71,
four rounds and query seed 2, at 8M synthetic documents, and 3M each of notes and text. The variants of a table alternated. *Word* queries are an absent account number and a word
in 17% to 31% of the rows. *Words* queries have two absent numbers and two or three of the 30 most frequent words. [scan-acceptance.md](scan-acceptance.md) has the final figures.

## Where the slow queries' time went

The guess was the vector search, which is repeated at limits of 40, 160 and 640. Traces of single queries showed that it was under a third:

| Kind | Share of the mix | ms | Cause |
|---|---|---|---|
| Word | Under 0.1% with this model | 11 | 3 ms for three vector searches, 3.5 ms for a level of each of 8M rows, and 4 ms for 50,000 matches and 18,000 vectors |
| A short query whose partial search is completed | 7.5% | 2 to 8 | 1.7 ms on average for the complete search, and 13% of the mean. Without any completion, the short queries' recall fell by 0.0001. |
| A long query on a large topic | 1% | 5 to 9 | 20,000 to 45,000 vectors. The topic's rows keep the bound at 0.9, while the candidates have about 0.3. |
| Only an account number | 0.6% | 4 to 6 | One complete vector search, of 650,000 postings |
| Words | Under 0.1% | 15 to 35 | Levels of several frequent words, and complete searches at each limit |

So there were four causes, and three of them are that a row's inner product had no cheap bound, or a frequent word no cheap read.

## The changes

1. **Sketches.** A segment stores two bits per component of each row's rotated vector, addressed by row: 32 bytes, in one cache line instead of five. The estimate's deviation is 0.032.
   A match is dropped if its lexical bound, its estimate and 2.3 deviations stay below the k-th score. The queue is ordered by that sum, so the k-th score rises sooner. A query of the
   mix reads 4,700 sketches and 225 vectors. The vector search filters its reranks likewise, and calibration includes that. An `exact` search uses no sketch.
2. **Clipped postings.** A frequent word is split into its scores up to a cap, and a sparse list of the excess, which alone is essential. One shuffle selects 32 impact codes, and `pdep`
   maps them to rows. A sample of the codes decides between this and levels.
3. **Graded completion.** A partial search is repeated with an effort that follows the share of the hits that depend on it. If the bound then rises, the postings are read again.
   Before, the search was deepened until the bound fell.
4. **Predicted cost.** The next vector search starts once the avoidable cost so far, plus that predicted for the remaining rows, reaches its cost. That cost is scaled from the postings that the last search scanned:
   a query on no topic costs five times the index's mean.
5. **Levels** saturate, and are scaled to the required score. The AVX2 kernels translate impact codes by shuffles.
6. A repeated search keeps its centroid scores.

Each row removes one change from commit f9688614, which lacks the saturating levels. Cells are mean / p99; text's noise is about 4%.

| | Synthetic mix | Its long queries | Word | Words | Notes mix | Text mix | Its long queries |
|---|---|---|---|---|---|---|---|
| c413f57c | 1.12 / 4.7 | 1.72 / 4.4 | 11.1 / 15 | 13.9 / 28 | 2.40 / 12.6 | 2.19 / 12.0 | 6.8 / 23 |
| **f9688614** | 0.93 / 3.2 | 1.50 / 2.8 | 4.6 / 7.4 | 9.2 / 20 | 2.04 / 9.7 | 1.69 / 8.2 | 3.9 / 11 |
| No sketches | 1.05 / 4.1 | 1.84 / 4.9 | 8.9 / 20 | 13.0 / 42 | 2.14 / 10.2 | 2.03 / 9.9 | 6.5 / 25 |
| None in the vector search | 0.95 / 3.4 | 1.49 / 2.6 | 5.0 / 9.4 | 9.5 / 20 | 2.01 / 10.2 | 1.77 / 8.8 | 4.1 / 12 |
| No clipping | 0.94 / 3.2 | 1.53 / 2.7 | 6.5 / 10 | 9.3 / 22 | 2.05 / 10.0 | 1.75 / 8.4 | 4.1 / 12 |
| Complete at full effort, as early as before | 1.05 / 4.2 | 1.56 / 2.9 | 4.7 / 8.4 | 9.2 / 21 | 2.05 / 9.2 | 1.90 / 9.4 | 4.3 / 13 |
| No prediction | 0.96 / 3.1 | 1.55 / 2.8 | 5.4 / 10 | 10.2 / 21 | 2.05 / 9.9 | 1.81 / 8.8 | 4.1 / 13 |
| Scalar translation of codes | 0.94 / 3.2 | 1.50 / 2.8 | 4.7 / 7.5 | 10.2 / 20 | 2.12 / 10.4 | 1.80 / 9.0 | 4.2 / 13 |
| Centroids scored again | 0.94 / 3.4 | 1.51 / 2.7 | 5.0 / 8.6 | 9.5 / 22 | 2.05 / 10.1 | 1.76 / 8.6 | 4.1 / 13 |

| Measured separately | Effect |
|---|---|
| Count a dense list's ranks from the nearer end, and prefetch 32 bitmap lines | 1% to 2% of the mix, and 8% for words |
| Price the first search by its centroids | 0% to 2% |
| Saturating levels, and no second read for a rise below a quarter of a spread | The two slowest of 5,000 queries: 57 and 46 ms to 21 and 22 |
| Skip a limit whose complete search costs as much as the next | 19% for frequent words at weight 1; none at weight 8 |
| Graded completion of deep searches too | Word, query seed 4: p99 18 to 15 |

The final kernel against c413f57c, on 5,000 queries of the synthetic mix for each of three query seeds, one run each:

| Seed | Mean | p99 | p99.9 | Slowest |
|---|---|---|---|---|
| 5 | 1.03 to 0.84 | 5.0 to 3.1 | 10.2 to 9.0 | 51 to 16 |
| 6 | 1.00 to 0.84 | 4.8 to 2.8 | 11.3 to 7.5 | 30 to 13 |
| 7 | 1.02 to 0.84 | 4.8 to 2.8 | 8.7 to 6.2 | 35 to 22 |

**Costs.** 32 bytes per row and version, which is 4% of a document, and 1.8 µs per row to build. Dead rows take space too, so only a shard's last range with at least half of its rows alive gets sketches.
A segment without them, as one of format 1, has a worse tail for word queries than before, at a recall of 0.967. Writing a segment no longer copies it, which more than pays for the sketches in a build's memory.

## Faults that the work found

- **Recall below the target.** At weight 1, an absent number beside a word in 3% to 8% of the rows had a recall of 0.92 in c413f57c. Its hits lie deep in the dense order, where the effort had been
  lowered. The effort now falls with half the exponent, and sketches replace most deep searches: 0.99.
- **Near copies shared one error.** With a fixed quantizer, a sketch overestimates or underestimates its own direction, so a tight cluster was kept or dropped as a whole. A test with vectors of few effective
  dimensions had a recall of 0.967, and the mix on notes 0.996. Each row now gets the threshold that makes that estimate 1, for no further byte: 0.998.
- **The first landed version made the slowest 0.05% slower,** up to 57 ms. The rare term's weight made the levels of the frequent words so coarse that most rows passed, and the cost model
  saw only the few matches that remained. Query seed 2 had no such query; two other seeds did.

## What did not pay

| Idea | Result |
|---|---|
| Sum all sparse lists in one pass over an aliased table, and filter by sketches before the exact scores ([patch](../benchmarks/alternatives/hybrid_kernel/aliased-sums.patch)) | 1% slower; 3% faster for short queries and 12% slower for long ones |
| Windows of 32,768, 65,536 and 131,072 rows | 1% faster, 4% faster and 5% slower on synthetic, with warm caches; 2% to 4% slower on the others |
| Refine sparse lists before testing bitmaps | 2% faster on synthetic, 1% to 3% slower on the others |
| Deepen every optional search while its cost grows by less than half | No gain at weight 8, and 10% to 40% slower for words at weight 1 |
| Partial effort for all optional searches | No gain, and a recall of 0.937 at weight 1 |
| Half the lists for a query on no topic | Half the time, but a recall of 0.94 to 0.95 instead of 0.98. The calibration has no more reserve. |
| Six other constants of the cost model, changed two to four times | At most 3% better |

Three ideas were not built. **A wider omission** turns a word query into one complete vector search, which takes 3.8 ms against its 4.6 now, and changes scores. **A vector search restricted to the word's
bitmap** would need more lists, since its hits lie deeper; sketches apply the same restriction from the postings' side. **Resuming a search** would save its reranks, but those are mostly sketches now, and its queue lacks the postings below the earlier threshold.

**Wrong guesses.** Sketches alone first made word queries five times slower: with few candidates in the queue, the cost model never started a vector search. The 6.8 ns per sparse posting looked like disabled store bypass again,
and then like mispredictions; a microbenchmark and the larger windows excluded the first and most of the second.

## What is left

The synthetic mix sums 40,000 sparse postings and refines with 35,000 more, which is 45% of its time. Centroids take 8%, sketches 9%, checksums 4%, and no other function over 4%. A coarse index of the centroids
would make the first vector search cheap enough for every query, for an estimated 10%. Fewer postings need rows ordered by topic.
