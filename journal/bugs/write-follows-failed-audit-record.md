# A write succeeded after its own audit record had failed

**Found by** an independent tester of the clients. It was a regression of the [bounded audit waits](slow-audit-disk-fails-searches.md).

**Symptom.** On an idle gateway with a full audit disk, the first request deleted 50 documents. After a restart, no record of it existed.

**Cause.** The bounded wait treated a failed write like a slow one. Only the next request was refused.

**Fix.** After the wait, writes and searches are refused if the log has failed, and a node sends another member no hits.

**Cost and limits.** None. A failure that shows only after the wait is still part of the [loss with a slow disk](audit-records-lost-in-crash.md).

**Test.** `test_request_is_refused_when_its_record_is_the_first_failed_write` and `test_foreign_search_gets_no_hits_if_its_audit_write_fails`.
