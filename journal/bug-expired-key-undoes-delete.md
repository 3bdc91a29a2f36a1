# A retry with an expired key undoes a delete (open)

**Found by** a review of the known limits.

**Symptom.** A put, a delete and two key epochs later the same put again: the document is back. This was shown on a shard's state
machine, not on processes.

**Cause.** A shard forgets an idempotency key after one to two hours, and then takes the retry for a new put.

**Fix.** None was tried. Keeping every key would grow without a bound. Refusing old requests needs the time of the first attempt,
which a key does not carry.

**Expected failure.** `test_retry_with_an_expired_key_does_not_undo_a_delete` in `tests/known_issues/test_storage.py`.
