# Fewer and smaller term segments

**Problem.** In commit c6df0b5, checksums took 13% to 19% of a hybrid scan, and a search looked up each term in about 18 parts per shard:
11 segments and 7.5 pending puts. The lexical-first kernel also needed bitmaps of frequent terms, which its prototype kept beside the lists, at 28 to 103
bytes per row. Identifiers in metadata and [word sequences](phrase-search.md) add more. Memory and build CPU were to rise by at most 10%, and to fall by 25% at best.

All times are CPU times on four cores of a busy 32-core AMD EPYC (Zen 5) virtual machine.

## Scan time of each change

`python -m benchmarks.index.scan measure` at 3M documents: the query mix in ms, and its ratio to the first row in three alternated runs. Every row has the new
format and the same kernel. The parts were cut by hand to the mean counts below.

| | Synthetic | Case notes | Text |
|---|---|---|---|
| **5 parts per shard, CRC32C** | 0.54 | 1.09 | 1.03 |
| 18 parts, as before | 0.93 (1.69, 1.72, 1.69) | 1.43 (1.30, 1.30, 1.33) | 1.36 (1.33, 1.33, 1.35) |
| 1 part | 0.43 (0.79, 0.82, 0.79) | 0.95 (0.87, 0.84, 0.87) | 0.96 (0.91, 0.95, 0.95) |
| The earlier multiplicative checksum | 0.63 (1.16, 1.22, 1.16) | 1.20 (1.11, 1.08, 1.11) | 1.21 (1.14, 1.20, 1.25) |

A part costs about 3.5 µs per search, however small it is. A block's checksum takes 11 ns instead of 55. It is four CRCs, one per cache line, joined by
multiplication: feeding one CRC into the next would let two bit errors 32 bits apart cancel. CPUs without the instruction keep the earlier checksum, which is faster
than a table. Neither is stored.

A quantile of each long list's impacts gained the kernel under 5%, and was removed. These did not pay either, on text at 10M (two runs each):

| Variant | Time |
|---|---|
| No verification at all, as a bound | 0.98, 0.93 |
| Blocks of 128 bytes | 1.04, 1.02 |
| All scored postings in private memory, on huge pages | 1.04, 0.99 |

## The format

| Change | Reason | Gain |
|---|---|---|
| A term in at least 1/32 of the rows is a bitmap and one byte per posting | The kernel needs the bitmap anyway, so the list is redundant | Scored postings of text at 10M: 294 bytes per row with the bitmaps. They took 325 to 356 without. |
| Word keys hold only their differences from the scored postings | Nearly every word was stored twice | With the next row, keys take 22 to 49 bytes per row |
| The key table is prefix-compressed in blocks | A key took 23 bytes | An IBAN in metadata takes 54 bytes instead of 117, and one with spaces 164 instead of 364 |
| One segment after a load | Each segment repeats the dictionary | Text: 7 bytes of dictionary per row, against 33 in four segments of a 3M site |

Bitmaps and the table of long lists are *resident*: an anonymous copy replaces the last pages of the mapping, and is verified once. A bit test then loads one cache line
instead of five, and no interface changed. The SIGBUS handler must not cover those pages, since it replaces 2 MiB by zeros, which nothing would verify.

Term bytes per row of a site of 3M documents:

| | Synthetic | Case notes | Text |
|---|---|---|---|
| c6df0b5 | 503 | 458 | 425 |
| Now | 441 | 370 | 429 |
| Of that, word sequences, which only phrases read | 91 | 85 | 80 |

With 330 bytes of vectors and dense segments, a document takes 7% less, 11% less and 1% more than before, or 18%, 22% and 10% less without the sequences. **The goal of 25% is missed.** Sparse
postings of 4 bytes are about 225 bytes of a text row. Postings of 3 bytes, with an offset per 65,536 rows, would save a calculated 56 bytes, and bit-packed gaps about 95.
Both add work to the kernel's inner loop and to its lookups, where the main job's cost is, so neither was built.

## Build time

One thread, builds of 2 MiB, and then one merge of 40,000 rows (10,000 for the last two). Build µs per row in three alternated runs, and bytes per row:

| Documents | c6df0b5 | Before these changes | Now |
|---|---|---|---|
| Synthetic | 23, 20, 22; 578 | 21, 21, 25; 578 | 12, 9, 8; 496 |
| Text | 21, 17, 21; 490 | 19, 19, 15; 491 | 11, 9, 10; 490 |
| Case notes | 20, 16, 13; 473 | 19, 20, 22; 476 | 8, 9, 9; 386 |
| Synthetic, with an IBAN in metadata | 23, 18, 24; 601 | 23, 20, 26; 695 | 11, 10, 11; 550 |
| The same with spaces | 20, 15, 19; 601 | 29, 21, 30; 942 | 12, 15, 12; 660 |
| Six IBANs, amounts and dates | 76, 59, 68; 4,471 | 95, 67, 94; 4,634 | 42, 36, 29; 2,220 |
| 70 numbers | 209, 177, 238; 13,581 | 206, 179, 216; 13,595 | 94, 66, 73; 5,906 |
| 60 numbers in one metadata string | 16, 16, 18; 801 | 428, 350, 339; 11,724 | 63, 83, 61; 5,211 |

c6df0b5 did not index identifiers in metadata. The last row stays 4 times slower and 6.5 times larger than there, because every run of up to twelve
groups may be an identifier. The format alone took synthetic rows from 22 to 16 µs. A cache of stems and direct calls between C files took them to 12, in one run.
Prefetching in the sort of keys, and skipping a second hash of each run, took the last row from 233 to 65. No function now takes over 10% of a load.

## Merges

A segment is merged with its successors once it is at most R times their size. A row is then written about R times per level, and a shard has about
log(rows) / log(2R) segments. No single R fits: a bulk load wants few rewrites, and a slowly written shard few segments. So R is 1,000 divided by the rows per second,
within 1/3 and 64, which bounds each level's writes to about 0.4 MB/s per shard outside of bulk loads. The earlier binary counter had R = 1 and a limit of 256 MiB.

`python -m benchmarks.term_merges`, one shard:

| | c6df0b5 | Now |
|---|---|---|
| Load of 1.25M rows and the pause after it, CPU s | 39, 36, 37 | 24, 24, 27 |
| Written | 3.7 GB | 3.2 GB |
| Segments afterwards | 7 | 1 |
| Peak private memory | 341 to 366 MB | 97 to 100 MB |
| Longest pause of another thread | 17 to 22 ms | 12 to 13 ms |
| Then 100,000 puts at 40/s: segments, and pending parts | 11.0 and 7.5 | 2.9 and 2.0 |
| Their CPU and writes per put (one run) | 72 µs, 4 KB | 142 µs, 36 KB |

Larger segments needed three more changes. A merge streams its output in chunks of 4 MiB, where it held two copies. It runs beside the builds, because writes wait for
those. And a node runs one merge at a time, of at most a quarter of its free disk space. Consecutive puts share a pending part of up to 4 KiB, which a search indexes
again after each put, and every 5 s a build takes whatever is pending.

**Costs.** A put writes nine times more term index. A damaged segment is now most of a shard, so its replica leaves searches to its peers for longer: about 75 s at 3.75M rows,
extrapolated. An erasure rewrites that segment for one deleted row.

**Wrong guesses.** A fixed R of 32 looked cheap until the sum showed 33 rewrites of the largest segment, which would have doubled the CPU of a load. The first test of damaged blocks
passed without reaching the dictionary, which in its small file lay in the resident page.

## Independent check

Two sites with 162,000 generated documents answered about 11,000 random searches, which were compared with a brute-force model. They combined terms, phrases, identifiers, filters,
grouping, both rankings and `exact`, for k from 1 to 1,000. Three of the four runs had puts, deletes and private flags. No hit failed its conditions or had a wrong score, no list was too short, and
no exact search missed a hit. The check found [one gap in recall](lexical-first-scan.md#the-estimate-of-the-last-candidates-was-removed). After its fix, hybrid recall was at least 0.996 for every k and kind of search.

A site with 600,000 documents was stopped under c6df0b5 and started with this format. For about 15 s it answered dense searches, and the others listed it as `incomplete`. Every answer
equalled the exact one of c6df0b5. Its vector segments were reused, and a round then committed.
