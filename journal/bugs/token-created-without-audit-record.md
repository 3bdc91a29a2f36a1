# A token was created although its audit record could not be written

**Found by.** An independent test of privacy, access and audit.

**Symptom.** The audit disk of an idle gateway filled. The next request created an admin token or released a field, and after a
crash no log had a record of it.

**Cause.** An idle log writes nothing, so the request was admitted. The failed flush was then ignored for every kind of change,
not only for blocks and revocations.

**Fix.** `AuditRecorder.persist_records` raises a retryable 503 unless the change only withdraws access. It also has a timeout,
and does not wait for a log that is known to fail. Approvals and content reads use it too.

**Rejected.** Probing the disk while idle would only shorten the window.

**Cost.** None while the disk works.

**Test.** `test_access_is_not_granted_when_its_record_is_the_first_failed_write` in `tests/audit/test_write_failures.py`.
