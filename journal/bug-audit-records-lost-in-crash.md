# A crash lost the audit records of answered reads

**Found by.** An independent test of the known limits.

**Symptom.** After 100 document reads and a kill of the gateway, the log held 0 records in one run and 39 in another.

**Cause.** Records were written once a second, after the response.

**Fix.** The response of a read (documents, backups, reviews, approved content and the like) waits until its record is durable,
and is withheld if that fails. Concurrent requests share one write.

**Still open.** Searches, status, audit queries, writes and a node's `foreign_search` records are still written within a second of
the response. For searches, waiting would put an fsync at the gateway and at every site into each search, and make one slow audit
disk miss every member's `timeout_ms`. This was not tried.

**Cost.** One fsync in the latency of each such read, and a block of 84 bytes per write. With a stalled audit disk, those reads
wait for up to 30 s and then get 503. Not measured.

**Test.** `test_crash_loses_no_record_of_a_document_read` in `tests/audit/test_site_queries.py`.

**Expected failure.** `test_crash_loses_no_audit_record_of_an_answered_request` in `tests/known_issues/test_access.py`.
