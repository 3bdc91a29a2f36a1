# Absent phrases, and long lists of identifiers

Both were measured with `python -m benchmarks.bulk_searches`: three sites on four cores of a busy 32-core AMD EPYC virtual machine, one of them with 400,000 case notes.

## Phrases

**Problem.** The index had no positions, so a search read every document with all of a phrase's words, at 50 to 100 µs each. An absent phrase of common words reached the
limit of 20,000 reads, or took up to 23 s with `exact`.

| Option | Cost per document | False candidates | Decision |
|---|---|---|---|
| Faster reads alone | None | All | At an estimated 8 µs, 400,000 documents still take 3 s |
| Keys for pairs of words | A key for nearly every word | None | More than the rest of the index |
| A Bloom filter of pairs per row | 8 bits per word | 2%, calculated | The same size as the next, and worse for most words |
| One byte of each word's hash, in order | 69 to 76 bytes | 0.8% per occurrence of the words, calculated | Built first. A node of 13M rows would still read 100,000. |
| **7 bits per word, and 7 more for a word that collides within its row** | 80 to 91 bytes | 0.01%, calculated; the test requires under 0.1% | Chosen |

The index already proves that a candidate has every word, so the codes need only tell that row's own words apart. The first word with a code goes without its second
byte, and a search infers it: it is none of those that the row stores with this code. The row number salts the codes. Otherwise, two words that collide would make
every templated note a false candidate.

A sequence holds only plain words. A row that has one of the phrase's keys in another way, as "O'Neil" has "oneil", stays a candidate, so no reading can be missed. A phrase with
such a key in over 20,000 rows of a node still reaches the limit.

| Phrase | c6df0b5, default | With `exact` | Now, default | With `exact` |
|---|---|---|---|---|
| "was the customer", absent | Fails after 4.9 s | 22.7 s, 18.9 s | 37, 39, 36 ms | 32, 42, 32 ms |
| "account alert", absent | Fails after 4.7 s | 4.9 s, 4.3 s | 24, 27, 30 ms | 29, 36, 32 ms |
| "of and", absent | Fails after 0.7 s | 8.9 s, 7.7 s | 26, 38, 36 ms | 29, 40, 37 ms |
| "funds went", in every note | 21, 13 ms | 35, 31 ms | 8, 10, 12 ms | 9, 10, 14 ms |

The builds were not alternated. A sequence took 90 to 120 ns with `memchr`, 50 with a vector test for the first two codes, and 33 to 54 once the search for a stored
second byte was a vector loop too. Loading and verifying its 85 bytes takes about 4 ns; the rest is per-row calls and mispredicted branches. So an absent phrase whose words
are in all of a node's 13M rows takes about 0.5 s, extrapolated, in one thread.

**A regression on the way.** The first version scanned the sequences after 32 rejected documents. "of the" matches a fraction of its candidates, so it paid for all their sequences: 65 to 90 ms
at 1.5M rows, against about 20. The scan now starts only if the observed match rate predicts more reads than it costs.

## Identifiers

**Problem.** 20,000 stored IBANs took about 21 minutes. The lookups were not the cause: in c6df0b5, 500 bare IBANs took 1.7 s, and the same 500 as "IBAN DE89..." took 35.8 s. Every note has
the word, so hybrid ranking scored a vector for most of its postings, to fill the nine ranks after the one match.

| Build | 20,000 bare IBANs | After the word "IBAN" |
|---|---|---|
| c6df0b5, extrapolated from 500 | 68 s | 24 min |
| The lexical-first kernel, and a version that [omits the word](omitted-terms.md) | 30 s | 27 s |
| Final, three runs | 29, 28, 27 s | 30, 25, 25 s |

Every search found its document. In the second build, a fifth of the large site's samples were in key lookups: two native calls per shard and query, each of which released the GIL. One probe
of all shards cut them to 8%, and that site's CPU from 2.1 to 1.7 ms per query, in one run each. Over half of the rest is the vector search for the other nine hits. The small sites take 0.5 ms together,
and the gateway and the client 0.35 ms each, so the four cores are about half busy.
