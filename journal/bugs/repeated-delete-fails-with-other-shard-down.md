# A repeated delete fails while another shard is down (open)

**Found by** an independent tester. It is a regression from [the second spelling fix](delete-skips-spelling-check.md).

**Symptom.** With one shard down, `tenbridge delete` of an id in another shard exits with 0, and its repetition with 1: "may be stored in
another spelling". The document is deleted.

**Cause.** The lookup of other spellings needs every shard. After its failure, `_report_failed_lookup` treats every absent id as uncertain.

**No fix is possible.** Take two sites that differ only in the unavailable shard: one holds a padded copy of the id there, or an unmarked chunk of it, and the other does not. The command gets the same responses from both,
and must not report success at the first. Exempting ids that were stored as given is wrong too, since their chunks can lie in any shard. The error says that the given ids are deleted.

**Test.** `tests/known_issues/test_delete_lookup.py`, an expected failure.
