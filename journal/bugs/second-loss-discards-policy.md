# A second loss of every copy discards the policy

**Found by** an independent test of the recovery from lost data.

**Symptom.** After the second loss, restore and reopening, blocks and excluded terms were gone. Once `serve_foreign` was on again,
the blocked bank got hits.

**Cause.** The gateway reports both losses under its first site id. Every copy of the policy lists that id already, so none is
accepted.

**Fix.** The id of the loss also names the generation of the empty log, which differs after each loss. No format changes.
A random id was rejected: two gateways that report one loss at once would close the site twice.

**Test.** `tests/backup/test_second_loss_policy.py`.
