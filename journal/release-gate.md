# The release gate

## Problem

Masks hide a harmful update from the coordinator, so only the candidate can be checked. A false rejection is
expensive too: the next round starts from the same base and data, so it tends to repeat, and training stops.

## Rule

Sites report sums of paired reciprocal ranks. A candidate is rejected when the pooled decline exceeds 10% of the
base (20% for identifier probes, at least 0.02) plus three standard errors. The variance includes one imaginary
query of maximal deviation; otherwise two queries that both fall from rank 1 to rank 2 would have no variance and
count as proof.

## Ordinary rounds

Eight rounds each, with the default encoder at the time; one run, on a shared machine. None was rejected.

| Data | Held-out queries | Held-out MRR | Its largest fall in one round | Probe MRR | Its largest fall in one round |
|---|---|---|---|---|---|
| Banking77, 3 sites | 198 | 0.29 to 0.44 | 0.01 | 0.92 to 0.93 | 0.02 |
| Banking77, 1 site | 198 | 0.25 to 0.41 | 0.01 | 0.91 to 0.84 | 0.06 |
| Synthetic corpus, 3 sites x 2,000 pairs | 372 | 0.53 to 0.68 | none | 0.31 to 0.43 | 0.02 |
| Synthetic corpus, 3 sites x 40 pairs | 10 | 0.62 to 0.73 | none | 0.49 to 0.66 | none |
| Templated texts of 12 words, 3 sites x 300 | 57 | 0.36 to 0.29 | 0.03 | 0.98 to 1.00 | 0.01 |
| Random pairs, 3 sites x 300 | 47 | 0.02 to 0.05 | none | 0.98 to 1.00 | none |

A rule of "no worse than the base" would have stopped at least four of these six runs. The templated run shows the price of
the tolerance: a slow decline passes, because only consecutive models are compared.

## Harmful rounds

Banking77 over 3 sites after eight rounds, nDCG@10 0.876. One site sends a multiple of its update, limited only by
the coordinate range:

| Multiple | nDCG@10 | Held-out MRR (base 0.440) | Probe MRR (base 0.931) | Rejected by |
|---|---|---|---|---|
| -10 | 0.673 | 0.307 | 0.860 | held-out pairs |
| -100 | 0.576 | 0.293 | 0.521 | both |

The first is close to the limit of what 198 queries can show. Smaller harm passes unless more sites report.

## Identifier removal

Removing every token that holds a digit is the simplest rule, but it also removes "3D secure" and form names. The
filter takes runs of six or more digits instead. The first IBAN pattern accepted any four letters as a group, and
so removed the word after the number; a test found it. Filtering costs 88 ms of CPU per MB, or 227 ms with listed
terms.
