# A surviving gateway that started late kept a lost model

**Found by** the independent test of the index and model versions.

**Symptom.** A restored consortium reused a lost version's number. A gateway that had kept its disk then started, and failed every search.

**Cause.** Its record had the same version, other weights and a higher epoch, so no current record superseded it.

**Fix.** Between two records with one version number and different weights, a gateway takes that of its own site, and its child processes follow.
The coordinator compares weights too: if such a record reaches the sites, it rolls back, or cancels the build.

**Rejected.** Sending the gateway's record to its site, as for a higher version: every bank would stop until the rollback is built.

**Cost.** That gateway's clients have seen one number for two models. If the lost record reaches a site first, searches fail until the rollback is built.

**Tests.** `test_late_gateway_replaces_a_lost_model_whose_number_was_reused` in `tests/process/test_rollout_recovery.py`, and
`test_record_of_a_lost_version_whose_number_was_reused_is_replaced_by_a_rollback` in `tests/coordinator/test_recovery.py`.
