# One surviving gateway stopped a restored consortium

**Found by** the independent test of the operator's tools.

**Symptom.** A gateway spread its record of a version that was newer than all backups. Every search got 503, and rollbacks did not help.

**Cause.** The rollback reused that version's number. Nodes and gateways also waited for the active version's weights before they
loaded or built any other.

**Fix.** Numbers in records count as used. A model that cannot be loaded no longer blocks the other slot. If no member holds the active
version, the leader rolls back to the newest one with weights. A gateway offers its record to an own node that is behind, because
searches offer it only once.

**Rejected.** Ignoring that record: the gateway's clients have seen its version, which must not go backward. Taking the weights from the
gateway: it accepts no calls, and has no manifest.

**Cost.** Searches fail until the rollback is built.

**Tests.** `test_restored_consortium_serves_although_a_gateway_knows_a_lost_version` in `tests/process/test_rollout_recovery.py`, and
`test_record_of_a_lost_version_is_replaced_by_a_rollback` in `tests/coordinator/test_recovery.py`.
