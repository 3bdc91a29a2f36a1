# A batch above a bank's unused quota got nothing from it

**Found by** an independent test of search. With a quota of 60, a bank answered 0 of 64 queries. If coverage needed it, only 6 succeeded,
because another bank had charged the failed batch.

**Cause.** Since [the previous fix](batch-exceeds-quota.md), a node refused such a batch whole.

**Fix.** A node scans and charges the first queries that fit, and its reply has the `refused_count` of the others. The gateway lists the site as
`refused` for those. The audit log gets a record for each part, in its existing format. Repeating the batch in parts was rejected,
because the other banks would charge it twice. The bank now answers 60 of 64, and a quota of 3 at three nodes still gives 9 answers.

**Cost.** `SiteReply` has another field. The refused part is not tried at the site's other nodes, which share the quota.

**Test.** `tests/security/test_batch_quotas.py`. Four tests of `QuotaLedger` now check the admitted count instead of a boolean.
