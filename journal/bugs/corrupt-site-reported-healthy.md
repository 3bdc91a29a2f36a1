# A site with a corrupt database was reported as healthy

**Found by** reading `summarize_site`, and reproduced on a running site by writing the corruption marker.

**Symptom.** The status named the corrupt database of a shard's only replica in `problems`, while `healthy` was true.

**Cause.** `healthy` ignored the problems that nodes report themselves: corrupt or outdated copies, a waiting backfill and an overdue erasure.

**Fix.** Each of them makes `healthy` false.

**Rejected.** Changing `replicas_healthy`: `cluster up` waits for it, also at a site that is closed or that serves what its damaged copy can still read.

**Test.** `test_site_is_unhealthy_while_its_only_database_is_marked_corrupt` in `tests/gateway/test_status_problems.py`.
