# A write handled all training pairs of its documents in one step

**Found by** a tester.

**Symptom.** New texts for 1,000 documents with 1,500 pairs each stopped all three replicas, and another bank's searches failed for 9 to 13 s.

**Cause.** Applying a put or delete read and rewrote every pair of its ids, even if the text was unchanged.

**Fix.** A put of the same text reads no pair. From level 2 on, an entry handles 1,024 pairs, and stores what remains to be done for each further id.
Later writes of that id merge into this `PairUpdate`. The leader commits one page at a time, and acknowledges the write after the last. It finishes an
interrupted write within a second. Until then, training samples skip that id, and an erasure or a backup waits.

**Rejected.**

- A limit on a document's pairs refuses what was legal, and leaves the stored ones.
- Splitting the entry by its pairs does not help one document with 300,000.
- Moving the pairs before the put loses them if the put then fails its condition.
- Deciding at each read whether a pair is current needs no pages, but every erasure would have to read all pairs and their texts.

**Result.** None of 828 searches failed, and the slowest took 0.07 s.

**Cost.** The write itself takes longer: with 1.5M pairs and a load average of 100, it got one 503 after 30 s, and its retry succeeded. At level 1, only unchanged puts gain.

**Test.** `tests/storage/test_pair_updates.py`, which also compares pages between random writes and restarts with the single step.
