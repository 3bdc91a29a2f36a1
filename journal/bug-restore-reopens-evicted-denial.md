# A restore makes a declined access request pending again

**Found by** a tester of 886cd6e. 51396a0 has it too.

**Symptom.** A request was pending when node 0 stopped. It was declined, as were 515 further requests of that member. After a backup, the loss of nodes 1 and 2
and a restore, it was `pending`, and an approval of the full text got 200 instead of 409, in 2 of 2 runs. Without the further requests it stayed declined.
docs/backup.md promises that a restore applies the backup's denials. Nothing is released without a new approval.

**Cause.** `_add_request` in `storage/access_requests.py` evicts the oldest finished request beyond 512. It writes a tombstone only for a withdrawn request or
a decided one that ended, so the backup holds nothing of a plain denial.

**Open.** No fix has been tried: it was found too late to test one.

**Proposed fix.** Write a tombstone for every evicted request with `decided_at`. Each still takes an approver's decision, so a member cannot grow them alone.
`AddAccessRequestCommand` must select this behaviour, so that replicas replay earlier entries alike. Denials that were already evicted cannot be recovered.

**Expected failure.** `test_restore_over_a_stale_replica_applies_an_evicted_denial` in `tests/known_issues/test_evicted_denial.py`.
