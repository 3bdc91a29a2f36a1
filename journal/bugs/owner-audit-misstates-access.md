# The owner's audit log misstated decisions, reads and shed searches

**Found by.** An independent test of privacy, access and audit.

**Symptom.** A second approver's equal approval got 200 and an `access_approved` record. A blocked member's read left no record. A
read that failed on an unwritable log left about 40 `access_content_served` records. 13 of 256 searches of a burst were shed
without a record.

**Cause.** A repeated decision was recognised without its approver. Reads recorded only successes, and did not check the log
first. Shedding preceded the recording.

**Fix.** Only the same approver repeats a decision; neither outcome changes the state, so old logs replay as before. Reads are
admitted by the log, and record `access_read_refused` and `access_content_withheld`. A shed search is recorded as not admitted. A
batch that cannot be recorded no longer uses quota.

**Second fix.** A search that the transport dropped, because it was cancelled or its connection was congested, had no record. It is
now decoded and recorded as not admitted, as are an invalid batch and a held backup copy that was cancelled. A node with a backlog
pays for that decoding.

**Cost.** One in-memory record per shed batch.

**Test.** `test_equal_decision_of_another_approver_is_a_conflict` and `test_owner_records_a_refused_read` in
`tests/access_requests/test_access_request_api.py`; `test_nodes_refuse_other_sites_but_serve_their_own_gateway` in
`tests/audit/test_write_failures.py`; `test_backlog_beyond_one_turn_is_refused_and_the_rest_is_answered` in
`tests/search/test_node_search.py`.

The second fix has `test_owner_records_a_search_that_was_cancelled_before_its_dispatch` in `tests/audit/test_durable_records.py`.
