# The vocabulary dropped words that every bank holds

**Found by** the comparison of release 0.2.0 with c6df0b5. A tester isolated the cause.

**How it showed.** With ten sites, nDCG@10 fell by 0.021 for short queries and by 0.044 for identifiers. Nothing reported it.

**Cause.** A site marked only its 16,384 most frequent words in the [vocabulary's filter](../names-in-models.md), so that collisions stayed rare. On the benchmark's corpus,
the vocabulary then deleted 29% of all tokens. Those words ranked as rare and were not trained. BM25's average length was also counted after the deletion.

**Fix.** A site marks all its words. The coordinator already sees the summed filter, so it checks the share of marked cells, which bounds the collisions.
Above a quarter it discards the sum, before any site has seen a bit of it, and starts the round again with a filter that fits and a new key. The manifest keeps the size for the next round.
The average length counts every word.

- The bound of 4^-8 now also covers a word of two sites. It was 5.6e-4 for those.
- The filter's size travels as the step's `site_count`, from which 0.2.0 derives it too. The number of words is a field that 0.2.0 ignores. So no level is needed: an old site marks 16,384 words,
  and so does a new site under an old coordinator, which would not check the sum.
- The largest filter holds 2.4 million distinct words. Beyond that, each site marks as many as cannot overfill it, and the manifest and the log say so.

| Option | Outcome |
|---|---|
| A cap of 131,072 words | Restores this benchmark, but uploads 84 MB per site at 40 sites, and fails again on a larger vocabulary |
| Sites report their word counts | Tells the coordinator each bank's sample size |
| A fourth secure sum of those counts | Five more phases in every round, and it counts a shared word once per site |
| Only the average length | Recovers 40% of the loss for short queries, and 60% for identifiers |

**Result.** Ten sites of one node, 1M documents, three rounds; `benchmarks.ranking_quality` rates the same 2,000 queries of each kind through the API. Each figure is a cluster with its own training.
The standard error of a paired difference is 0.0013 for short queries, 0.003 for long ones and 0.002 for identifiers.

| nDCG@10 | Short | Long | Identifier |
|---|---|---|---|
| c6df0b5 | 0.7503, 0.7499, 0.7506 | 0.8257, 0.8292, 0.8335 | 0.9564, 0.9579, 0.9575 |
| 0.2.0 | 0.7296 | 0.8328 | 0.9129 |
| With the fix | 0.7486, 0.7500, 0.7501 | 0.8288, 0.8305, 0.8259 | 0.9587, 0.9581, 0.9589 |

The earlier figure of 0.009 at six sites was probably sampling error: the driver rated a shuffled sample, which differed between runs. It now rates the first scheduled queries.

**Cost.** The smallest filter has twice the cells: 0.5 MB per member and upload. This corpus needed 10.5 MB at ten sites, and one repeated sum. On a busy machine, its first round took 17 to 19 s instead of 10,
and later ones 12 to 15 s instead of 13. Members learn the filter's size to a factor of two. A name now adds to the average length, which says nothing about its spelling.

**Tests.** In `tests/training/test_vocabulary.py`: `test_all_words_of_three_sites_are_kept_however_many_there_are`, `test_words_beyond_the_largest_filter_are_reported` and
`test_average_length_counts_the_words_outside_the_vocabulary`.
