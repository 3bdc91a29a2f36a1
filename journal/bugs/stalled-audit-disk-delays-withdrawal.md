# A stalled audit disk delayed a withdrawal by 30 s

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** The other bank could still read the content 10 s after the approver had sent the withdrawal.

**Cause.** Changes that restrict access waited the whole write timeout for their record. The denial route was also refused once
the disk counted as failed.

**Fix.** Deferrable records are awaited for at most 2 s, and the denial route is deferrable.

**Rejected.** Not waiting at all: on a healthy disk, a crash could then separate a change from its record.

**Cost.** If a write takes over 2 s and the gateway crashes before it ends, a restriction can lack its record.

**Test.** `test_deferrable_change_does_not_wait_for_the_write_timeout` in `tests/audit/test_damage_and_paging.py`, and the first
test of `tests/audit/test_write_failures.py`.
