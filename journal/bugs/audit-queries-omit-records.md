# Audit queries omitted records, hung or did not end

**Found by.** Independent tests of access and audit, and of the code's assumptions about its libraries.

**Symptom.** One block written with a fast clock hid all later records from `audit export`. Records that waited in memory were
omitted without a problem. Paging with `limit=1` never ended. With the first gateway down, the export printed nothing. While fsync
stalled, queries, revocations and blocks hung. A time beyond the year 9999 in UTC got 500.

**Cause.** Reading stopped at the first block an hour past `until`. Each page flushed its predecessor's record as a new block,
without a timeout, and ignored a failure. The export asked only the first gateway for the nodes' logs.

**Fix.** Each block is skipped by its own write time and its first record's time, and skipped blocks count toward a page's limit.
The first page flushes, for at most 8 s, reports unwritten records, and puts each log's end into the cursor. So the export needs
no default `until`, which had compared two machines' clocks. It continues with the next gateway. Nothing waits for a log that is
known to fail.

**Rejected.** Only omitting the flush on later pages: a client that takes a second per page would still add blocks as fast as it
reads them.

**Cost.** A query with `until` reads the headers of all later blocks, about 16,000 per page. A revocation still waits up to 30 s
for a stall that has not yet been declared a failure.

**Test.** `tests/audit/test_damage_and_paging.py` and `tests/audit/test_site_queries.py`.
