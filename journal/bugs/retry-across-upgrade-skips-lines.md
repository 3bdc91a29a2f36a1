# A bulk put that was retried across an upgrade lost acknowledged lines

**Found by** a tester. The retry got 200, and five of its 60,000 documents were never stored.

**Cause.** An entry's key depends on its number. The new release rejected five lines that the old one had saved, so its entries ended five lines later, and an applied key covered lines that were never sent.

**Fix.** A shard compares a repeated put with the ids and the live records that its key saved, and answers 409 if one is missing or differs. A repetition changes no state, so replicas need not agree, and no format changes.

**Rejected.** Counting rejected lines when cutting entries would protect only against later releases. Keys that hash the content would apply such a retry twice.

**Cost.** A repeated entry reads its records once, and takes 1.5 ms for 1,024. A first attempt is unchanged.

**Test.** `test_repetition_with_other_documents_is_not_acknowledged` in `tests/storage/test_records.py`.
