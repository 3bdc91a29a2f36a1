# A reopening revived a token and an approval that ended before the backup

**Found by** the tester of the promises.

**Symptom.** After `backup restore` over a stale replica and a reopening, a revoked token read documents, and another bank got a withdrawn text.

**Cause.** The restore read only the policy from the backup's `state` section.

**Fix.** Revocations, denials and ends of requests are final, so they need no order. The backup's copy of the policy carries its revoked digests. The gateway
declines each open request that the backup has as declined or ended, through the ordinary command.

**Cost.** A restored denial lacks its note, and an ended request appears as declined. **Still open:** a finished request is removed after 512 later ones of its
member and shard, and the backup then says nothing about it. Its absence cannot be judged from one page of a backup.

**Test.** `tests/backup/test_restored_access.py`; the open case is an expected failure there.
