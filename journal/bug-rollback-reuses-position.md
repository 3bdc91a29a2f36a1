# A rolled-back shard reuses the position that its gateway saw (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** All disks of a shard returned to snapshots, and the gateway started last. The site stayed open, and another bank
found a deleted document. With one replica, writing clients and a running gateway, 2 of 4 rollbacks were missed too.

**Cause.** The replicas elect the same term again, and new entries reach the gateway's index, so its term and index match other
content.

**Fix.** None was tried, for lack of time. The position needs a hash of the log, or terms that cannot repeat.

**Expected failure.** `test_rollback_of_every_disk_closes_the_site_if_the_gateway_starts_last` in
`tests/known_issues/test_recovery.py`.
