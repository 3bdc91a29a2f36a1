# An excluded phrase of a form letter exceeded the read limit (a remainder is open)

**Found by** the review of known limits.

**Symptom.** `exclude_terms` with a phrase got `limit_exceeded` if a node's best 20,000 documents held it.

**Cause.** The word sequences could show that a row lacks a phrase, but not that it holds one, because two of its words can share a fingerprint.

**Fix.** A row's sequence now starts with the fingerprints that do collide in it, or that stand for a group of an amount. If a row has each word of the phrase
only as a plain key, and none of their fingerprints is listed, the sequence is proof. Such rows are dropped without a read once 64 documents have been rejected.

| Distinct words per letter | Letters that are still read, for a phrase of two words | With codes listed instead of fingerprints | ns per row |
|---:|---:|---:|---:|
| 50 | 0.3% | 0.4% | 110 |
| 200 | 2.3% | 4.4% | 250 |
| 1,000 | 12% | 44% | 1,300 |

**Rejected.** Trusting the sequences without that list would silently drop about one in 10,000 of the documents that have the words but not the phrase.

**Cost.** About 60 bytes of index for a document of 1,000 distinct words, and 2 for one of 200, both calculated. Building prose took 19 ms per MiB, against 18.
Segments of 0.2.0 prove nothing until they are built again.

**Open.** A sequence has no position for a key of several words, such as `oneil` in `O'Neil`, an amount or a date. A required or excluded phrase with such a key still needs the documents.
Storing those keys in the sequences was not tried: a table of numbers has about ten per word.

**Tests.** In `tests/terms/test_scan.py`: `test_excluded_phrase_of_a_template_needs_few_reads`, `test_rows_that_are_excluded_without_a_read_hold_the_phrase` and
`test_colliding_word_proves_no_phrase`. The two with `punctuated_name` are expected failures.
