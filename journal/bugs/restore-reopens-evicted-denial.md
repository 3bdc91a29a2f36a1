# A restore made a declined access request pending again

**Found by** an independent test of restores.

**Symptom.** A request was pending when node 0 stopped. It was declined, as were 515 further requests of that member. After a backup, the loss of nodes 1 and 2
and a restore, it was `pending`, and an approval of the full text got 200 instead of 409.

**Cause.** `_add_request` in `storage/access_requests.py` evicts the oldest finished request beyond 512. It wrote a tombstone only for a withdrawn request or
a decided one that ended, so the backup held nothing of a plain denial.

**Fix.** Every evicted request with `decided_at` leaves a tombstone. Each takes an approver's decision, so a member cannot add them alone.
No release has logged `keeps_withdrawals`, so that flag still selects the behaviour, and earlier logs replay unchanged.

**Cost.** One permanent key for each evicted denial. Denials that an earlier release evicted have none.

**Test.** `test_restore_over_a_stale_replica_applies_revocations_and_denials` in `tests/backup/test_restored_access.py`.
