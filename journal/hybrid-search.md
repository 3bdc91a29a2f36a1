# Finding the best hybrid scores

**Problem.** Every query runs at every site, so lexical search may add about half of a node's cost per query. It must find its own
candidates, give each an exact score without reading a document, and reach a recall@10 of 0.95.

All times are indicative: other work kept most of the machine's 32 cores busy.

## Layout

A posting is four bytes: a row, and a code for the rounded frequency and length. So it serves every version and needs no
lookup of the length, and interpolation finds any row in a list. The varint postings of filters allow no such lookup. A forward index
would, at about the same size again; it was not built. Scored postings take 370 of a synthetic row's 517 bytes at 2M rows, and
about half of the native build time in a profile.

## Budget

Recall@10 against exact hybrid search. "Synthetic" is one site of 2M documents. The other columns are 100 test queries each, over
500,000 documents of three random sentences from the three data sets.

| Postings | Candidates | Synthetic | Banking77 | SQuAD | SciFact |
|---|---|---|---|---|---|
| 16,384 + rows / 64 | 32 + 2k | 0.918 | | | |
| The same | 128 + 4k | 0.962 | | | |
| The same | 512 + 2k | 0.984 | | | |
| The same | 207 + 2k | | 0.855 | 0.973 | 0.921 |
| The same | 2,047 + 2k | | 0.961 | 0.995 | 0.964 |
| 16,384 + rows / 8 | 314 + 2k | | 0.992 | 1.000 | 0.989 |
| 131,072 + rows / 8; an eighth of it for the last 35% of the weight | 160 + 2k + budget / 4,096 | 0.990 | 0.975 | 0.988 | 0.949 |
| A sixteenth for the last 25% | The same | 0.967 | 0.993 | 0.982 | 0.964 |
| A sixteenth for the last 20% | The same | 0.976 | 0.998 | 0.986 | 0.973 |
| **That rule, of 65,536 + rows / 8** | **64 + k + budget / 2,048** | 0.965 | 0.992 | 0.980 | 0.959 |
| That rule, of 32,768 + rows / 8 | 32 + k + budget / 2,048 | 0.955 | 0.970 | 0.968 | 0.938 |

A flat budget that sufficed for the synthetic corpus failed on real sentences, where frequent words carry most of a query's weight.
Such queries now cost time instead of recall. At 8M synthetic rows the 20% rule with the larger budget
reads 63,000 postings per query for a recall of 0.964.

Reading postings is about two thirds of the lexical time, and is bound by cache misses. Windows of 8,192 rows instead of 32,768, and
prefetching 256 postings instead of 64, changed nothing measurable. `python -m benchmarks.index.hybrid` gave 543 µs per dense and
673 µs per hybrid query at 2M rows. The lexical part alone took 490 µs at 8M rows, with cold caches. Both used the larger budget.

So did a run on separate machines, with 40 sites, 16M documents and 3,000 queries/s: hybrid cost 1.58 times dense ranking's total CPU,
and p99 rose from 84 to 153 ms, which misses both targets. A site of 100,000 rows spent 250 µs more per query. The same size in one
process takes 58 to 80 µs with statistics and 160 µs without; the difference is unexplained. The smaller budget saves about a tenth there.

## Rows that await a build

A search indexes these itself. One client searched during bulk loads into eight shards:

| Median / maximum, ms | Prose | Tables of numbers |
|---|---|---|
| Dense ranking | 7 / 34 | 8 / 35 |
| Building whole segments, as filters do | 52 / 248 | 8,321, a single search |
| **Building only the scored postings** | 42 / 103 | 8 / 318 |

Skipping these rows would be faster, but a search directly after a load would then miss a name.

## The policy at the gateway

Hashes leave before any node sees the query, so each gateway process reads `send_terms` every second and keeps it on disk. A lease
would be stricter, but would change every score of the site's analysts whenever shard 0 is unreachable.
