# Index damage under a running node hid documents

**Found by** the test of known issues. With 10% to 20% of one node's vector file, search segment or term segment zeroed, 5 to 11 of 150
searches missed their document, and status stayed healthy.

**Cause.** The files were verified at start and then stayed mapped. Only vectors were scrubbed, in a cycle of ten minutes or more. A segment build
and a term merge also read unverified bytes, and wrote them into a file with a valid checksum, which no restart would repair.

**Fix.**

| Data | Now |
|---|---|
| Vectors | A search copies each vector, verifies the copy against a checksum in memory, and scores the copy. A failure starts a check of all rows. A build reports the rows that failed, and is discarded if one of them is live. |
| Search segments | Read into memory and verified there. They are about a seventh of the vector index. |
| Term segments | One checksum in memory per 256 bytes. Every lookup verifies the blocks that its result depends on, and a merge verifies all. A damaged segment is built again from the documents. |

A binary search verifies only the two entries around its result, and that they enclose the key. That proves the result even if a
damaged entry was read on the way.

| Option | Judgement |
|---|---|
| A faster scrubber for all three | Shortens the time of wrong answers, but does not remove it |
| Verifying only the hits | Stops wrong scores, not misses |
| Everything in memory | 800 bytes per document that the kernel could no longer evict, and far more for tables of numbers |

**Cost.** An exact scan of 1M vectors takes 33 ms instead of 12 for one query, and 10 ms instead of 7 per query in a batch of eight
(five runs each, on a busy machine). Interleaving eight checksums instead of four, and keeping the compiler from vectorizing them, did not
change the first figure. Memory that cannot be evicted grows by about 50 bytes per document and version, and by 1/64 of the term index.
[hybrid-recall.md](hybrid-recall.md) has the time of whole searches. No format changed. Calibration still reads unverified vectors,
seconds after its build verified them; they can affect only the search effort.

**Tests.** `tests/index/test_verification.py`, `tests/terms/test_damaged_segments.py`, which damages every block in turn, and
`tests/process/test_index_damage.py`.

The reproduction script names the suffix `.terms2`. It passes with the current one.
