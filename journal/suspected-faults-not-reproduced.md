# Suspected faults that did not show

A tester measured these on running clusters, one run per size or case.

## Small topics at a large site

The codebook trains on a sample, so a large site might miss a small topic. One site of four shards held synthetic texts of 5,000 large topics, and 50 topics each
of 3, 12 and 40 documents. Each cell is the range of recall@10 against exact search over those three sizes, with 50 queries per size and standard errors up to 0.008.

| Documents | Ranking | After the load | After a round |
|---|---|---|---|
| 2M | Default | 0.994 to 1.000 | 0.978 to 1.000 |
| 2M | Dense | 0.976 to 0.978 | 0.968 to 0.982 |
| 4M | Default | 0.998 to 1.000 | 0.978 to 1.000 |
| 4M | Dense | 0.966 to 0.978 | 0.982 to 0.992 |

A document's own text found it in all 3,600 searches with `k=1`. Default ranking missed no document of a small topic that exact search returned.
Dense ranking missed 42 of 2,035. Real text and more than 4M documents were not measured.

## Timing assumptions

| Case | Trials with a stale answer |
|---|---|
| The leader is paused for 3 s during a takeover, a commit and a restore of the registry | 0 of 5 |
| A node and a gateway freeze with their clock, and resume with a working network | 0 of 5, with 120 searches |
| They are paused with a running clock, and resume without a network | 0 of 5, with 46 answered searches |

Two variants did show: [a pause of 0.55 s](bugs/deposed-coordinator-lists-old-versions.md), and [a frozen clock without a network](bugs/frozen-host-serves-deleted-document.md).
