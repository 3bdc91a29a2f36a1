# Omitting frequent words from the score

**Problem.** The slowest hybrid searches have one rare term and one frequent word, as "account 44171234" has. Few rows have the rare term, so the rest of the top k comes
from the half of all rows that have the word, although it carries 6% of the query's weight. A site cannot skip the word, because scores must be exact and equal everywhere.
A model version can define it away, if nDCG@10 falls by at most 0.005.

`python -m benchmarks.alternatives.omitted_terms` compares rules. Quality on public data uses the first model's vectors and each corpus's term statistics; the
[data sets](../docs/reference/ranking.md#quality) keep their own labels. The two generated corpora use their generators' labels, a trained encoder, 3M documents and 1,800 queries.
Times are the mix's mean (p99) CPU ms, of 900 queries in one alternated run on a busy machine. No rule omits all of a query's terms, and the other weights stay as they are.

| Omitted terms | Banking77 | SciFact | SQuAD | Synthetic | Case notes | Synthetic, ms | Case notes, ms | Text, ms |
|---|---|---|---|---|---|---|---|---|
| None | 0.6791 | 0.6907 | 0.8982 | 0.7536 | 0.6318 | 0.56 (1.9) | 1.83 (15.7) | 0.85 (4.6) |
| In over 50% of the documents | 0.6757 | 0.6923 | 0.8982 | 0.7522 | 0.6317 | 0.44 (1.4) | 1.15 (10.3) | 0.87 (5.1) |
| In over 25% | 0.6629 | 0.6895 | 0.8984 | 0.7507 | 0.6316 | 0.41 (1.2) | 0.79 (4.2) | 0.86 (5.2) |
| In over 25%, and under 10% of the query's weight | 0.6678 | 0.6895 | 0.8984 | 0.7507 | 0.6316 | 0.41 (1.2) | 0.80 (4.0) | 0.86 (5.1) |
| IDF under 1/16 of the query's highest | 0.6790 | 0.6907 | 0.8982 | 0.7524 | 0.6317 | 0.44 (1.3) | 1.17 (10.2) | 0.89 (5.5) |
| **Under 1/10** | 0.6777 | 0.6921 | 0.8982 | 0.7517 | 0.6317 | 0.42 (1.3) | 0.83 (4.1) | 0.86 (4.8) |
| Under 1/6 | 0.6736 | 0.6929 | 0.8982 | 0.7503 | 0.6316 | 0.40 (1.2) | 0.83 (4.1) | 0.85 (4.9) |

The first guess was a limit on the document frequency. It costs Banking77 too much, whose queries consist of frequent words, and a limit on the share of the weight does not help,
because a long query spreads it thin. Relative to the highest IDF, a word goes only when the query has a far more selective one.

**Chosen: 1/10.** The scan takes 1.3 times less on synthetic documents and 2.2 times less on case notes, whose p99 falls 3.8 times. Real text has too few such words to gain.
The ratio was chosen on these same queries. In a large consortium the highest IDF is 11.3, against 8.1 in Banking77, so the rule there omits words of over 32% of the documents
beside a rare one. That corresponds to a ratio of 1/7 on Banking77, which would cost between 0.002 and 0.005.

## A rare word that matches nothing

A second test used other queries, and added a typo, an absent name or an absent account number to each. Such a word has the highest IDF, so "I" and "my" were omitted although
the ordinary words alone decide the ranking. On 2,000 training queries of Banking77, one typo cost 0.0063 (standard error 0.0009), above the limit.

Changes of nDCG@10 on 1,500 training queries with other edits. The figure in brackets gives rare terms the IDF of a large consortium, 11.3.
The last column is the share of case notes' short queries, and of their account queries, that still omit a term.

| Highest IDF, and ratio | Unchanged | One typo | Two edits | Name | Account | Case notes |
|---|---|---|---|---|---|---|
| Of all terms, 1/10 | -0.0014 | -0.0036 (-0.0031) | -0.0052 (-0.0040) | -0.0035 (-0.0028) | -0.0037 (-0.0043) | 41%, 62% |
| Of all terms, 1/16 | 0.0000 | -0.0007 (-0.0032) | -0.0024 (-0.0043) | +0.0002 (-0.0028) | -0.0006 (-0.0043) | 33%, 62% |
| Of the published stems, 1/10 | -0.0002 | -0.0004 (-0.0002) | -0.0015 (-0.0009) | +0.0004 (0.0000) | -0.0002 (-0.0002) | 27%, 0% |
| The second highest above three stems | -0.0004 | -0.0009 (-0.0005) | -0.0046 (-0.0033) | -0.0002 (+0.0005) | -0.0007 (-0.0006) | 38%, 62% |
| **Of the published stems above three stems** | -0.0002 | -0.0004 (-0.0005) | -0.0018 (-0.0013) | +0.0005 (0.0000) | -0.0001 (-0.0001) | 40%, 62% |

A lower ratio does not help a large consortium. **Chosen: rare stems count only in a query of up to three stems,** such as "payments on account 44171234".
The built rule against the first, on queries that did not choose it (`--suffix` reproduces an absent word), as the worst of both IDFs:

| Change of nDCG@10: first rule, built rule | Unchanged | One typo | Two edits | Name | Account |
|---|---|---|---|---|---|
| Banking77, 3,079 test queries | -0.0021, -0.0004 | -0.0046, -0.0001 | -0.0038, -0.0005 | -0.0054, -0.0009 | -0.0037, -0.0006 |
| SciFact, 537 training queries | -0.0021, 0 | -0.0014, 0 | -0.0030, 0 | -0.0027, 0 | -0.0038, 0 |
| SQuAD, 1,500 training queries | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The gain stays. At 1M documents with untrained vectors, in one alternated run, the mean (p99) CPU ms without omission, with the first rule and with the built one were
0.82 (4.6), 0.60 (3.2) and 0.59 (3.3) on case notes, and 0.58 (3.6), 0.33 (2.8) and 0.33 (3.0) on synthetic documents. nDCG@10 fell by at most 0.0001.
Not measured: queries of up to three stems with an absent word by themselves, and trained vectors on public data.
The omission cannot affect the gate's [identifier probes](release-gate.md#identifier-probes-at-40-sites).

## Stored versions

Lexical format 2 marks the versions that omit terms, so stored versions keep their scores, and an earlier release refuses the new ones. An omitted word is not among `matched_terms`.
The rule gains nothing before the first round, when all terms have one IDF. Shrinking the index instead is impossible: versions share the postings, and a query of only frequent words needs them.
