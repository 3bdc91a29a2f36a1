# A large audit block could not be exported

**Found by** an independent tester of the clients, who stalled a node's audit disk under 62,000 searches.

**Symptom.** `audit export` failed at that block with "frame length=74930604 exceeds the limit", and never reached the later records.

**Cause.** All records of a stall form one block, and a page held only whole blocks.

**Fix.** A page ends inside a block after 4 MiB of it, or at 20,000 records, and the cursor holds the offset. Smaller blocks were rejected:
a slow disk would need more fsyncs, and existing large blocks would stay unreadable.

**Cost.** Each of those pages reads and verifies the whole block again.

**Test.** `test_large_block_spans_several_pages` in `tests/audit/test_damage_and_paging.py`.
