# A crash left a bulk deletion without a record of its ids

**Found by** an independent tester, who killed a gateway with a 1.2 s fsync after it had acknowledged `POST /v1/deletions`.

**Cause.** `write_attempt` precedes the reading of the body. The ids were only in the `request` record, which follows the commit.

**Fix.** A second `write_attempt` record with the ids and case ids precedes the deletion.

**Cost.** One more record and wait per bulk deletion.

**Still open.** That wait is bounded like the others, so a [crash with a slow disk](audit-records-lost-in-crash.md) can lose the
record. The tester's script passed in its one run, but that depends on timing.

**Test.** `test_ids_of_a_deletion_are_durable_before_it_commits` in `tests/audit/test_durable_records.py`.
