# A closure made an outdated policy look newer than its copies

**Found by** an independent test of the operator's tools.

**Symptom.** Blocks and excluded terms were lost although gateways and backups held them: when shard 0 lost every copy and another
shard a majority, after two losses before a restore, and in 5 of 9 rollbacks of all disks.

**Cause.** Copies were ordered by revision, and every closure moves the revision to the present, also that of a default or stale
policy. A rolled-back leader could also hand its policy to the gateway before it knew of the rollback.

**Fix.** Copies are ordered by the revision at which their settings were chosen, and a reset policy is no copy. Any closure of an
empty shard 0 resets its policy. A leader hands out the policy only after the gateway has reported its log position.

**Cost.** One field.

**Test.** `tests/backup/test_policy_copies.py`.
