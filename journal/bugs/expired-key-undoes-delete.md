# A retry with an expired key undid a delete

**Found by** a review of the known limits.

**Symptom.** A put, a delete and two key epochs later the same put again: the document was back.

**Cause.** A shard forgot an idempotency key after one to two hours, and then took the retry for a new write.

**Options.**

- Refuse old requests. That needs the time of the first attempt, which a client's opaque key does not carry.
- Keep every key, and always answer with the first result. But a program may derive its key from the id and send it again days later,
  which worked before. Its delete would be acknowledged and dropped.

**Fix.** A shard keeps every key with its epoch. A request with an expired key never applies. It gets the first result if that still
describes the shard, where a retry and a new write mean the same, and 409 otherwise. All later keys are stored under one epoch
number, so a lookup still takes two reads and the stored keys of earlier releases need no conversion.

**Cost.** About 40 bytes of disk for each write and shard, for good: 50,000 single puts of 100 ids left 41 bytes each.

**Test.** `tests/storage/test_expired_keys.py`, on the state machine and on processes with epochs of 0.3 s.
