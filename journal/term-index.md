# The term index

A dense encoder cannot find one account number among millions of chunks, and filters and case deletion need the
same lookup: which rows have this key? It must be complete for every applied row, cost the event loop almost
nothing at 100,000 documents/s, and keep identifier queries inside the ordinary batches.

All figures are from `python -m benchmarks.terms DIRECTORY ROWS` on one core of a shared 32-core AMD EPYC. The
documents average 511 bytes and have three metadata fields. The encoder is untrained.

## Decisions

**One index for words and metadata.** A key is (field, 64-bit value). Numbers and dates are encoded so that they
sort, so a range is a run of keys and no filter reads a document. The result is a row bitmap, which the vector
index takes in place of liveness. Case deletion uses the same keys, so a put writes nothing more to RocksDB.

**Threads in the node, not the worker.** Applying an entry keeps a reference to its records, and nothing else. The
worker would need every record read from RocksDB and copied through a pipe, both under the node's GIL. Instead C
tokenises the text and parses the metadata without the GIL. The worker variant was not built.

**The tail is indexed by the first search that needs it,** and that small segment is kept. A job per put would cost
a thread handover for each; scanning the tail's text would cost every identifier query.

**Identifiers.** Documents index every short run of digit groups under the hash of its concatenation, and the
query looks up only its longest run. Looking up partial runs too would let `4417 1234 5678 9113` match every card
that shares eight digits. Splitting tokens between letters and digits was rejected on paper: a UUID would get
about a hundred keys.

**No positions.** Phrases are verified against the stored text, best score first. [Word sequences](phrase-search.md) now exclude
most candidates beforehand, and [term-segments.md](term-segments.md) describes today's format.

**Deleting a case logs rows, not ids or the case.** Replicas' term indexes are not in step, so the state machine
cannot consult them; and an id could be overwritten into another case between the lookup and the entry.

**Filters on unreleased fields** first looked like a `refused` site. With no field released by default, every
filtered search would then have failed the minimum coverage. Treating the field as absent would make "not
searched" look like "no match". So the site answers without hits and is listed in `withheld_sites`.

## Segments and reads

Segments are immutable and checksummed. A search first indexes any rows that are not in a segment yet, which makes it complete for every applied write.
Builds and merges run at a low CPU priority, and a shard is merged into two or three segments once a bulk load has ended.
The selected rows go to the vector index as a bitmap. Candidates are checked against the stored documents, best first. The index excludes nearly all
documents that have a phrase's words in another order, and the rest of a large case.

## Build cost

Text only, in microseconds per row:

| Rows per build | `qsort` of all keys | Slots ordered by hash, then insertion sort | Bytes per row | Merging two |
|---|---|---|---|---|
| 256 | 9.9 | 8.1 | 844 | 1.1 |
| 1,024 | 9.2 | 8.1 | 638 | 0.7 |
| 4,096 | 10.3 | 8.1 | 407 | 0.6 |
| 16,384 | 12.7 | 14.8 | 237 | 0.3 |

The first guess was 4 microseconds, with larger builds cheaper per row. They are dearer, probably because the
table leaves the cache, while merging is cheap. So a build now takes at most 2 MiB of records.

With metadata, merges and files, a row cost 17.3 microseconds before the new sort and 13.1 after it, in one run each
at 100,000 rows under different machine load. At 100,000 documents/s that is 1.3 cores per replica.

## Searches

[docs/reference/filters.md](#measurements) has the table. The large column is a run towards 3.75M rows that
was stopped at 2.16M and reopened, with 30 queries per filter. Filters on the topic, which follows the text, had
recall@10 of 1.00 up to 10%, and 0.97 and 0.98 at 50%. A 10% filter costs more than a 50% one, presumably because
the vector index still prefers its exact scan there.

Through the SDK, on two sites of 8 shards x 3 replicas with the data at one of them (medians in ms; the machine's
load average was above 30):

| Documents | Dense | Identifier | 1% filter | One term | Grouped | Batch of 64 | Deleting 8 chunks | Deleting 10,000 |
|---|---|---|---|---|---|---|---|---|
| 2,000 | 4.1 | 3.3 | 4.5 | 6.2 | 12.9 | 34 | 55 | |
| 200,000 | 4.5 | 4.5 | 4.7 | 3.9 | 5.6 | 55 | 16 | 237 |

All 60 identifier queries sent right after each load found their document.

## Text that consists of numbers

After 100,000 documents were loaded, each node used several cores for 20 s and searches failed. The documents were
70 hexadecimal words each, so every word started about five runs that could be an identifier: 7.6 KB of index per
document, against 160 bytes for words of letters. A bank statement is similar. The failed searches held identifiers,
and each first had to index the whole backlog.

The first guess was the priority of the build threads. `perf` instead showed half of the time in
`smp_call_function_many_cond` and `__send_ipi_mask`. The hash table came from `calloc`, and a probe reads a slot
before it writes one. So each page was first mapped to the zero page and then copied, and each copy flushed the TLB
of every core that ran a thread of the node. A single-threaded benchmark cannot show that.

One site of 3 nodes on a shared 32-core machine, one run each. One client searched continuously, and every second
query held identifiers. The changes are cumulative.

| Change | CPU per node | Load | Failed searches | Last failure after the load |
|---|---|---|---|---|
| Before | 125 s | 3.8 s | 107 | 15 s |
| Builds and merges in a thread of niceness 10; no copy under the GIL when saving | 122 s | 3.7 s | 132 | 15 s |
| The table is written before it is read | 44 s | 3.1 s | 16 | 6 s |
| Writes wait for a backlog of 8 MiB of index per shard | 45 s | 11.7 s | 2 | None |
| The same, with words of letters | 5 s | 2.4 s | 0 | None |

The lower priority gained nothing in these runs, which had idle cores. It stays for machines that have none, where
it was not measured. Only the C code is niced, in a thread of its own: a niced thread that holds the GIL would
stall the event loop.

The limit on the backlog makes such a load three times slower, which is the rate at which it can be indexed. It is
stricter than the existing limit of 32,768 rows only above 256 bytes of index per row. Indexing fewer runs would
cost less, but would miss identifiers with unusual grouping.

## Limits and costs in 0.2.0

### The term index

Each replica keeps one index per shard for all model versions, under `terms/`. It is complete for every applied write, and rows without a valid file are
indexed again from the store. A replica that is more than 65,536 rows behind, as after a disk loss, leaves
these searches and hybrid ones to its peers, and `tenbridge status` reports it.

| Subject | Limit |
|---|---|
| Reads | Phrases, names, amounts and groups are checked against at most 20,000 stored documents per node and query, or 2,000,000 with `exact`. Beyond that, the site is `incomplete`, or the search gets 400 `limit_exceeded`. Add a rarer term, or use `exact`. |
| Recall | Up to 50,000 selected rows are scanned exactly, and more with the usual recall target |
| Writes | They wait when index builds fall behind. Bulk puts wait up to 15 s while a node has 3 MiB of unindexed text, or 256 KiB at five searches a second. |
| Merges | A node merges one shard at a time, and only if that needs at most a quarter of its free disk space |

### Measurements

| Term index | Bytes per document and replica |
|---|---|
| 30 to 120 words | 370 to 440, of which only phrases read a fifth |
| An IBAN in metadata, in addition | 55, or 165 with spaces |
| A table of 70 numbers, in the text or in metadata | 6,000. It loads about ten times slower. |

`python -m benchmarks.terms DIRECTORY 1000000` gives these median CPU times of one shard, with dense ranking and an untrained encoder, on a busy AMD EPYC (Zen 5).

| Search | ms | Recall@10 |
|---|---|---|
| No condition | 1.2 | 0.97 |
| Identifier, in addition | 0.27 | 214 of 214 found |
| Filter that selects 0.01%, 1%, 10% or 50% | 0.1, 0.6, 3.8, 3.0 | 1.00, 1.00, 0.99, 0.98 |
| Phrase of the two most common words, present or absent | 30, 58 | 1.00 |
| Grouping by case | 2.8 | 0.99 |

`python -m benchmarks.bulk_searches DIRECTORY` runs three sites on four such cores. With 400,000 documents at one site, an absent phrase of common words
takes 24 to 42 ms, and `search-batch` finds 20,000 stored IBANs in 25 to 30 s.
