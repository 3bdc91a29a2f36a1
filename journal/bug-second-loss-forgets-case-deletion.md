# A second loss forgets case deletions (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** After a loss of every copy, a case was deleted, and two of three disks were emptied again. The restore brought the
case back. A delete by id held.

**Cause.** The restore reads only the case marks of the present `loss_generation`.

**Fix.** None was tried, for lack of time. A mark should apply to every backup that precedes it.

**Expected failure.** `test_case_deletion_survives_a_second_loss_before_the_restore` in `tests/known_issues/test_recovery.py`.
