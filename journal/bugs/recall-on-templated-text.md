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
| Calibrate five more groups: paragraphs of two lengths, documents, and keywords and passages from the text that no template gave | `excerpts.py`, `calibration.py` |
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
