# A case deletion in an older log stopped every upgraded node

**Found by** an independent test that upgraded from 308960d.

**Symptom.** All nodes exited with `ValidationError` while they replayed their logs.

**Cause.** The third field of `DeleteRowsCommand` had changed from a boolean to a list of ids, and its test had changed with it.

**Fix.** The field accepts both, and the boolean has its former effect.

**Test.** `test_case_deletion_ends_the_request_of_an_overwritten_row` in `tests/access_requests/test_access_request_store.py`.
