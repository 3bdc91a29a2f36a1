# A replaced node's key stayed valid, and a restart forgot quota usage

**Found by.** An independent test of the known limits.

**Symptom.** After `provision replace`, the former kit with an empty disk received documents that were saved later. A member with
a quota of 30 per minute got 60 searches in 5 s across a restart of the node.

**Cause.** The replacement issued a new certificate but revoked nothing. The buckets existed only in memory.

**Fix.** `provision replace` revokes all earlier certificates of the node. Each node writes its buckets to `quota-usage.json`, a
tenth of the quota ahead of the real usage, and writes again when the usage passes that. No search waits for the write.

**Rejected.** Starting with every bucket used up would refuse compliant members after each restart, and after a quota is set on a
new node. Revoking in `provision renew` would cut off the running process whenever another one is updated first; `provision
revoke` exists for a leaked key.

**Cost.** Every replacement now needs an update of the site's other kits and a published entry. A restart overstates usage by up
to a tenth of the quota, for 6 s. A crash forgets what was admitted during the last write, and a node with an empty or old disk
still starts with less usage; both stay within the documented burst of one bucket per node.

**Test.** `tests/backup/test_deployed_replacement.py`; `test_quota_usage_survives_a_restart` in
`tests/security/test_site_administration.py`.
