# A reopening revived a token and an approval that ended before the backup

**Found by** the tester of the promises.

**Symptom.** After `backup restore` over a stale replica and a reopening, a revoked token read documents, and another bank got a withdrawn text.

**Cause.** The restore read only the policy from the backup's `state` section.

**Fix.** Revocations, denials and ends of requests are final, so they need no order. The backup's copy of the policy carries its revoked digests. The gateway
declines each open request that the backup has as declined or ended, through the ordinary command.

A finished request is removed after 512 later ones of its member and shard, and its absence cannot be judged from one page of a backup.
So a removed request that may have been approved leaves a tombstone with its cursor, and no document id. A flag in the command keeps replays of earlier logs unchanged.

**Cost.** A restored denial lacks its note, and an ended request appears as declined. Tombstones stay; each takes an approver's decision.
**Still open:** requests that an earlier release removed have none, so its backup holds no trace of their withdrawal.
Absence from the whole backup proves none either. If the shard was emptied after the backup, and the request then made and approved, the backup lacks it too.
Earlier releases record no history, so only wall clocks tell the two cases apart, and declining the request in the second would lose a confirmed approval.

**Test.** `tests/backup/test_restored_access.py`; the open case is an expected failure there.
