# An emptied site told analysts that saved documents did not exist

**Found by** the tester of the promises.

**Symptom.** Reads by id got 404 for up to 0.3 s, until the site closed.

**Cause.** An empty shard without a rollout record counted as new, although its loss is detected only when it gets a record.

**Fix.** Until then, an analyst's read of an absent id gets 503.

**Cost.** A new site answers likewise until its first record. The role `loader` still gets 404, as at a closed site.

**Test.** `tests/backup/test_uninitialized_reads.py`.
