# A crash lost the audit records of answered reads

**Found by.** An independent test of the known limits.

**Symptom.** After 100 document reads and a kill of the gateway, the log held 0 records in one run and 39 in another.

**Cause.** Records were written once a second, after the response.

**Fix.** The response of a read (documents, backups, reviews, approved content and the like) waits until its record is durable,
and is withheld if that fails. Concurrent requests share one write.

That left searches, writes, refusals and a node's `foreign_search` records. The second fix, whose unbounded waits
[failed and were replaced](slow-audit-disk-fails-searches.md):

- Every response of a gateway waits for its record. A search gets 503 if the record is not durable at its deadline. The wait is at
  least 0.5 s, since a partial answer is ready only at the deadline, and one slow fsync would fail it.
- A write has a durable `write_attempt` record before it starts. Waiting only afterwards would miss a write that commits as its
  gateway crashes, and would report a saved write as failed.
- Errors, status, audit queries and the outcome of a write wait at most 0.5 s, and are then sent.
- A node starts the write when it admits a search, and replies when both have ended. A slow disk at one node is covered by hedges.
- After a block with several records, the next waits until 5 ms have passed. Otherwise a busy log would have a block per search.

**Rejected.** A write without an fsync: it covers a kill, but not a power loss.

**Cost.** Three sites of three nodes and 500 documents, closed loop, two runs each, on a shared machine with a load of 20 to 30
on 32 cores and a median fsync of 1.1 ms:

| | Before | After |
|---|---|---|
| One client's search, p50 | 4.6, 3.7 ms | 7.6, 5.7 ms |
| 16 clients' searches, p50 | 9.4, 7.4 ms | 17.7, 13.5 ms |
| The same, p99 | 19.6, 11.0 ms | 73.8, 21.3 ms |
| The same, per second | 1,615, 2,157 | 825, 1,190 |
| One client's put, p50 | 6.3, 3.6 ms | 9.1, 5.2 ms |

A stalled audit disk stops a process's searches at once, not after 30 s. A busy log has hundreds of blocks a second instead of
one, each of 121 bytes more than its records, so it is larger and slower to scan. That, and 40 sites, were not measured.

With the bounded waits that followed, a crash lost records again, until [the third fix](answered-request-lacks-audit-record.md).

**Test.** `tests/audit/test_durable_records.py`, and `test_crash_loses_no_record_of_a_document_read` in
`tests/audit/test_site_queries.py`.
