# Searches missed their best hits on templated text

**Found by** a tester. A sweep over other layouts of letters then showed two more causes.

**How it showed.** On 250,000 form letters, a letter's body as the query had a recall@10 of 0.76 to 0.92 by default and 0.86 to 0.91 with dense ranking. It changed with each build.

## Causes

1. **Lists that tie.** The letters of one body fill about a hundred lists, whose centroid scores differ by a few hundredths. A body is near the centre of all of them, so its hits are in any.
   The calibrated rule gives a query with high scores the fewest lists: 14 to 55, where the hits' ranks reached 55.
2. **Calibration had only excerpts of 4 to 10 words,** from random positions. Two kinds of hit lie in distant lists, and those excerpts rarely had them: a letter with the same remark under another body,
   and a letter whose remark or name alone is the query. The latter had a dense recall of 0.64 to 0.89.
3. **The hybrid search trusted its estimated bound.** It counted only the partial search's own hits as depending on that bound, and better candidates displace those. It divided that count by k,
   and repeated the search with reduced effort, which calibration never measures. Deeper searches had reduced efforts too, and so skipped the lists that hold a copy of the query.
4. A dense search with k=1 probed fewer lists than any calibrated one: 0.83 to 0.92 for paragraphs.

## Fix

| Change | Where |
|---|---|
| Scan every list within 0.1 rad of the reference list | `segment_search.c` |
| Double the lists while their worse half gives over a tenth of the hits | `segment_search.c` |
| Calibrate five more groups: paragraphs of two lengths, documents, and keywords and passages from the text that no template gave | `worker/excerpts.py`, `calibration.py` |
| Count every hit that the estimated bound would exclude, and complete the search at full effort. All other reduced efforts are deleted, with seven constants. | `dense_bound.c` |
| A dense search keeps at least ten hits | `bind_search.c` |

A segment of 0.2.0 lacks `calibration_version`. It is searched with eight times its lists, and built again in the background. The file format keeps its number, so 0.2.0 reads the new segments.

## Options

Dense recall on 250,000 letters, at k=100 for bodies and else at k=10; 100 to 300 queries. The layouts (bodies, their words, the footer's, the remark's) also guided the design.

| Variant | Bodies, (30, 60, 100, 15) | Bodies, (10, 100, 400, 5) | Letters, (12, 30, 0, 30) | Remarks, (60, 120, 0, 30) |
|---|---|---|---|---|
| 0.2.0 | 0.852 | 0.876 | 0.907 | 0.66 |
| Only an angle of 0.06 | 0.933 | 0.942 | | |
| Only an angle of 0.1 | 0.983 | 0.991 | 0.907 | |
| Only an angle of 0.1 from the best list | 0.902 | 0.957 | | |
| Only the doubling | 0.986 | 0.988 | | |
| Angle and doubling | 0.987 | 0.990 | 0.919 | |
| Only calibration with paragraphs and documents | | 0.812 | 0.978 | |
| That with angle and doubling | | 0.991 | 0.981 | 0.858 |
| Also excerpts of the text outside templates | | | | 0.941 |
| **Whole passages and keywords of it, with a larger reserve** | | | | 0.981 |

The doubling alone reached only 0.941 for paragraphs at k=10, and 0.87 at k=1.

**Wrong guesses.** The angle alone passed every layout without remarks, at 1.5M rows too, and nearly became the whole fix. Twenty random layouts refuted it.
Calibration with paragraphs, which the report proposed, made one layout worse: most random paragraphs there are footer.
The doubling adds at most 0.002 where the other two apply, but 0.01 to 0.03 for kinds that calibration lacked, at about 5% of a dense search. It stays for the kinds that nobody has tried.

Deleting the hybrid search's estimate altogether gave no better recall, and cost 57% on real text and 20% on the synthetic corpus.

## The samples were not the segment's text

An independent test of that fix found three corpora on which the new groups were empty or diluted. These are dense recalls for a letter's own sentence.

| Corpus | Cause | Change | Before | After |
|---|---|---|---|---|
| Private letters | Only shared documents were sampled | The texts come from the job's own rows, private ones included. The codebook already depended on those, and the samples stay on the node. | 0.66 to 0.70 | 0.982 |
| Letters in Han characters | Excerpts were cut at spaces | They are cut at the encoder's tokens. A template needs eight equal words; with five, this corpus had 0.958. | 0.62 | 0.989 |
| Letters among five times as many notes | A group's mean hid them | Documents that are mostly template are their own kind, and a large segment samples up to 4,096 texts | 0.88 to 0.92 | 0.989, 0.977 |

A small segment has groups of 32, so that a slow encoder does not delay its build much.

## Result

At d1657860, 13 kinds of dense query ran on 18 corpora of 250,000 letters, 150 queries each. Ten had new random layouts, and eight were earlier ones, most of them chosen for their low recall.
The lowest mean was 0.971, against 0.66 with 0.2.0. At 5c0e1317, the segments of 0.2.0 had at least 0.953 on 28 corpora before their rebuild. The reported scripts give 0.996 or more in each of three builds.
Transformer encoders were not measured.

## Open

With 600 or 3,000 English letters among 300,000 case notes, under the notes' model, a letter's remark has a dense recall of 0.88 or 0.84. Among synthetic documents it has 0.96 and 0.99.
The notes are templated too, so they dilute the group, and a kind with under 16 sampled documents has none. The doubling sees no late hit, because it finds none of these.
Such a row can be in any list, and nothing in the query's scores shows that it exists. A further kind for templated documents with a long free passage changed nothing (0.88 and 0.83).
A full scan for every off-topic query would end it at several times the cost, and was not built.
The expected failure is `test_dense_search_finds_the_remarks_of_a_rare_template` in `tests/known_issues/test_searches.py`.

## Cost

Mean CPU ms of 0.2.0, of 5c0e1317, and of that commit on the segments of 0.2.0. The builds alternated, as [the manual](../../docs/performance/scan.md) describes.

| | Synthetic 10M | Text 10M | Notes 10M | Letters 3M |
|---|---|---|---|---|
| Hybrid, the mix | 0.71, 0.73, 0.76 | 2.48, 2.66, 3.68 | 2.30, 2.27, 3.38 | 5.90, 5.83, 5.77 |
| Its p99 | 2.0, 2.3, 4.0 | 8.7, 14.8, 45.5 | 11.0, 11.2, 23.1 | 31.8, 30.6, 30.5 |
| Short | 0.66, 0.68, 0.69 | 2.21, 2.23, 2.33 | 1.74, 1.72, 2.79 | 3.64, 3.60, 3.48 |
| Long, k=100 | 1.29, 1.39, 1.33 | 4.87, 6.57, 15.9 | 9.10, 8.91, 9.24 | 25.4, 24.8, 24.5 |
| Identifier | 0.81, 0.77, 1.97 | | 2.28, 2.34, 8.47 | 1.92, 3.12, 5.60 |
| Identifier and a frequent word | 3.33, 4.69, 6.23 | 9.34, 9.20, 34.6 | 2.55, 2.69, 10.6 | 2.35, 4.50, 8.97 |
| Two rare terms and frequent words | 7.00, 8.81, 10.5 | 12.3, 13.3, 34.3 | 7.91, 9.56, 27.1 | 2.64, 4.81, 9.92 |
| Paragraph | 1.13, 1.10, 1.07 | 4.52, 7.72, 17.1 | 6.95, 6.73, 6.54 | 15.7, 15.3, 15.0 |
| Dense, short | 0.55, 0.69, 1.56 | 6.44, 6.48, 28.6 | 1.74, 2.23, 5.23 | 3.14, 4.15, 4.96 |
| Dense, paragraph | 0.43, 0.53, 1.14 | 5.33, 5.75, 23.6 | 1.64, 2.41, 3.11 | 4.25, 5.60, 5.89 |
| Build, µs per row | 80, 96 | 83, 93 | 80, 94 | 123, 138 |

The later groups were timed only at 1M documents, on a busy machine. These are the costs of three builds relative to 0.2.0, with one build before those groups in brackets.

| | Text | Notes |
|---|---|---|
| Hybrid, the mix | 1.36, 1.29, 1.31 (1.14) | 1.13, 1.04, 1.09 (1.06) |
| Long, k=100 | 2.11, 1.95, 1.97 (1.44) | 1.07, 1.06, 1.05 (1.11) |
| Identifier | | 1.61, 1.13, 1.41 (0.97) |
| Dense, short | 1.22, 1.07, 1.03 (1.11) | 1.43, 1.28, 1.32 (1.16) |

Where templates hide remarks, an off-topic vector search reads most of the postings: up to four times the former cost at 250,000 letters. Hybrid searches pay that too, although their terms would find such hits.
A second effort for them would save it. On real text, long hybrid queries now complete their vector search more often, which raises the mix's p99.

## Related reports

- **A letter's own text missed it.** Searches of reduced effort skipped the lists that hold a copy of the query. Only the estimate still does.
- **Above k=240 the estimate was never completed.** The count of dependent hits is no longer divided by k.
- **A filter on another subject** had 0.885 to 0.96. It is now a kind of the scan benchmark.
- **Rare topics fell to 0.947 in an early fault run.** Its queries were whole documents, which are now a calibration group. A run of 30 minutes at 5c0e1317, with seed 7 and `--unprivileged`, had 141 cutovers,
  no violation, and a recall of 1.0 for 4,625 such searches. Its sites are small, and most of those searches are now hybrid, so it does not isolate the cause.
- **A letter's own text is not always its top hit, even with `exact`.** That is the ranking, not recall: only 16 terms are scored, and BM25 prefers a shorter letter. It is unchanged.
- **An excluded phrase of a template gets `limit_exceeded`.** The refusal names its cause, and is unchanged.

**Tests.** `tests/index/test_templated_text.py` checks five kinds of query on three layouts in two builds. In `tests/index/test_query_kinds.py`: `test_lists_are_added_while_they_give_hits` and
`test_segment_of_the_first_calibration_gets_a_reserve_until_it_is_built_again`. `tests/training/test_sampling.py` checks the sampled rows.
