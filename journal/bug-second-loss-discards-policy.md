# A second loss of every copy discards the policy (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** After the second loss, restore and reopening, blocks and excluded terms were gone. Once `serve_foreign` was on again,
the blocked bank got hits.

**Cause.** The gateway reports both losses under its first site id. Every copy of the policy lists that id already, so none is
accepted.

**Fix.** None was tried, for lack of time.

**Expected failure.** `test_policy_returns_after_a_second_loss_of_every_copy` in `tests/known_issues/test_recovery.py`.
