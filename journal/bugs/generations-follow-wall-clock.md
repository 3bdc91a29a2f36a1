# A restore took its generation from one wall clock

**Found by** a review of the manual, which stated the condition.

**How it showed.** A plan on a host whose clock was an hour behind preceded the site's previous restore. Disks of that restore would count as newer, and the closure as older than the one in the consortium's record.

**Cause.** `plan_restore` read only the clock.

**Fix.** The generation also follows the backup's time and generations, the placement, the host's `generation` file and the site's closure in the coordinator's record. `install` refuses a plan that precedes the disk.

**No fix is possible** if the plan's host, the backup and the coordinator all lack the previous generation. The plan's inputs are then those of a site that never had it, so no rule can order the two histories.

**Cost.** None.

**Test.** `tests/backup/test_restore_plan.py`, with an expected failure for that remainder.
