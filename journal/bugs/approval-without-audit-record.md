# An approval released text without an audit record

**Found by.** An independent test of the code's assumptions about its libraries.

**Symptom.** The approver's client timed out while the decision committed. The other site read the text, and no record said who
had released what.

**Cause.** The record followed the commit, and aiohttp cancels a handler when its client disconnects. A timeout or a crash left
the same gap.

**Fix.** An `access_decision` record with the approver, revision and released parts is durable before the decision is sent. The
commit and its `access_approved` or `access_declined` record then run to their end despite a disconnection, as do submissions at
both sites. A submission whose commit timed out is recorded as `access_request_unconfirmed`, not as refused.

**Rejected.** Writing `access_approved` first would record refused approvals as granted. Shielding alone leaves the gap after a
timeout or a crash.

**Cost.** One more fsync per approval, and two per denial.

**Test.** `test_approval_is_recorded_before_its_commit_and_after_a_disconnection` in
`tests/access_requests/test_access_request_api.py`.
