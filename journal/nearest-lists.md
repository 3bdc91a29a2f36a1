# A search missed a copy of its query

## Problem

The promise check gained documents on topics that are rare at their site, and reported a violation of P2: a search at k=1 for a document's own text returned a
hit with a score of 0.48. Without faults, that happened in 11 of 3,300 such searches, and never at k=10. Mean recall hides it, but a user who pastes a
text expects to find it.

## Cause

A row is assigned to lists after the segment's mean is subtracted. A search ranks lists by the score of the query as it is, which is right for the rows' average
score. The two orders differ by each centroid's score for the mean. A row on a rare topic is far from every centroid, so that difference can move its lists
below the limit. At k=10 the low tenth score widens the search, which hid it.

Our first three reproductions failed: models that we trained for the purpose had means of norm 0.04 to 0.17, and loose synthetic clusters calibrate a wide search.
Weights from a fault run, with norms of up to 0.31, reproduced it.

## Options

Misses at k=1 among 75,912 searches of 24 segments. A near copy is the row plus noise of 0.45 times its distance from the mean.

| Option | Copies | Near copies | Postings per search for a copy |
|---|---|---|---|
| Before | 7 | 11 | 187 |
| Exempt rare topics from the check | | | Rejected: the product was wrong |
| Search any k below 10 as k=10 | 0 | 1 | 245; a row can still be missed at any k |
| Also scan the lists within 0.008 of the centered query's best | 0 | 4 | 187 |
| Within 0.03 | 0 | 2 | 187 |
| **Within 0.06** | 0 | 0 | 187 |

A segment keeps each centroid's score for the mean in memory, so the centered scores cost one subtraction per list, and the file format is unchanged. The margin is far above the
error of the 8-bit queries, so the list of a copy is always scanned. The 1-bit estimate can still rank a copy below an almost equal row.

On the benchmark corpus (10 sites, 1M rows), the postings per query did not change: 1,834 at k=10 and 6,701 at k=100. In three alternated runs, a query in a batch of 8
took 0.38, 0.32 and 0.23 ms before, and 0.38, 0.28 and 0.23 ms after.
