# Every round failed after a restore of the consortium

**Found by** a tester. 51396a0 has it too.

**Symptom.** After a restore from fresh backups, 3 of 3 rounds failed with "no source delivered the weights", while the status was healthy.

**Cause.** The active version scored below its reference, so rounds needed that retired version. Backups omit retired weights.

**Fix.** If the reference's weights [are lost](short-outage-skips-origin-check.md), the newest released version is base and reference. The script's three rounds commit.

**Rejected.** Adding the reference to backups would not help the existing ones.

**Cost.** The gate then compares with a version that may be below the former best by its tolerance.

**Test.** `test_newest_model_replaces_a_lost_reference` in `tests/coordinator/test_restores.py`.
