# Losing shard 0 reset the policy

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** After a loss of shard 0, a restore and `policy reopen`, a blocked member got all 8 documents.

**Cause.** Only nodes outside shard 0 held a copy, and without one the permissive default applied.

**Fix.** A loss in shard 0 turns off serving, terms and training. The newest copy from before the loss then replaces that; gateways now keep one, and `backup restore` offers the backup's. After a restore from nothing, a newer copy only adds restrictions.

**Options.** The strictest policy alone loses the list of blocked members, and makes the documented restore and reopening end in a site that serves nobody. The backup's policy alone misses later blocks.

**Cost.** A file and one read a second per gateway. A change in the last second before the loss can still be lost, so the site stays closed until an administrator has checked the policy. That remains open, with an expected failure in `tests/known_issues/test_shard_losses.py`. Saving the gateway's copy before the reply could close it, and was not tried.

**Test.** The first three tests of `tests/backup/test_emptied_site.py`.
