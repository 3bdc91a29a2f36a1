# A repeated delete fails while another shard is down (open)

**Found by** an independent tester. It is a regression from [the second spelling fix](delete-skips-spelling-check.md).

**Symptom.** With one shard down, `tenbridge delete` of an id in another shard exits with 0, and its repetition with 1: "may be stored in
another spelling". The document is deleted.

**Cause.** The lookup of other spellings needs every shard. After its failure, `_report_failed_lookup` treats every absent id as uncertain.

**Not fixed,** and no fix was tried. Exit code 0 would again report success while a padded copy of the id stays in the unavailable shard.

**Test.** `tests/known_issues/test_repeated_delete.py`, an expected failure. It is not strict, because a read that takes over 3 s gives exit code 0.
