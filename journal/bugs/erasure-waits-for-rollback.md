# An erasure waited for a rollback's whole backfill

**Found by** independent tests of the core and of the operator's tools. During a rollback's build, all nodes stayed at "erasing
vectors and rebuilding index segments".

**Cause.** The reopened index had segments with the deleted row. The pass waited for their rebuild, which starts only once every row has a vector.

**Fix.** An incomplete index is not searched, so the pass removes its segments. They are built after the backfill.

**Cost.** That index then needs a full build, also if it was incomplete only because of a repair.

**Test:** `test_erasure_does_not_wait_for_the_backfill_of_a_rollback` in `tests/erasure/test_obstacles.py`.
