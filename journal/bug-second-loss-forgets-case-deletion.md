# A second loss forgets case deletions

**Found by** an independent test of the recovery from lost data.

**Symptom.** After a loss of every copy, a case was deleted, and two of three disks were emptied again. The restore brought the
case back. A delete by id held.

**Cause.** The restore reads only the case marks of the present `loss_generation`.

**Fix.** A restore carries the backup's time into the log. A mark of an earlier generation applies if that generation started after it.
Applying every mark was rejected: a case that was deleted, loaded again and backed up could not be restored. The backup's own
generation would need no clock, but its page follows the documents.

**Cost.** The restore's request and command have one more optional field, and the marks, which no release has stored, are keyed by case
first. The comparison relies on the nodes' wall clocks. After a second loss, a mark still does not apply to a backup from its own
generation, because their order is unknown. The site is closed then, and such deletions must be repeated.

**Test.** `tests/backup/test_second_loss_cases.py`.
