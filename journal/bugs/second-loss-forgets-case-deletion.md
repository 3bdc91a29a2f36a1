# A second loss forgets case deletions

**Found by** an independent test of the recovery from lost data.

**Symptom.** After a loss of every copy, a case was deleted, and two of three disks were emptied again. The restore brought the
case back. A delete by id held.

**Cause.** The restore reads only the case marks of the present `loss_generation`.

**Fix.** A restore carries the backup's position into the log. A mark of an earlier generation applies if that generation is later than
the backup's. Applying every mark was rejected: a case that was deleted, loaded again and backed up could not be restored.

A backup of the mark's own generation needs no mark. If it is older than a mark that survived, the shard's history contains it, so the
deletion found its documents and left tombstones. If it is newer, it already reflects the deletion.

**Cost.** The restore's request and command have one more field, and the marks, which no release has stored, are keyed by case first.

**Test.** `tests/backup/test_second_loss_cases.py`.
