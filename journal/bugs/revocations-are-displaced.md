# After 5,000 revocations, a restore made revoked tokens valid

**Found by** a tester of limits. Jobs created and revoked 4,910 short-lived tokens after 100 analysts' tokens were revoked. After a restore, ten of those analysts read a private document.

**Cause.** The gateway's copy kept the 5,000 digests that were added last, so expired tokens displaced unexpired ones.

**Fix.** It keeps every revocation that shard 0 holds, and beside them the last 5,000 that shard 0 has dropped. After a loss, those are the ones that it held.

**Cost.** The copy can be twice as large, 650 KB.

**Test.** `tests/gateway/test_policy_witness.py`.
