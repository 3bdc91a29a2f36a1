# Losing shard 0 reset the policy

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** After a loss of shard 0, a restore and `policy reopen`, a blocked member got all 8 documents.

**Cause.** Only nodes outside shard 0 held a copy, and without one the permissive default applied.

**Fix.** A loss in shard 0 turns off serving, terms and training. The newest copy from before the loss then replaces that; gateways now keep one, and `backup restore` offers the backup's. After a restore from nothing, a newer copy only adds restrictions.

**Options.** The strictest policy alone loses the list of blocked members, and makes the documented restore and reopening end in a site that serves nobody. The backup's policy alone misses later blocks.

**Cost.** A file and one read a second per gateway.

**The last second.** With that fix alone, a change just before the loss was lost. The answering gateway now saves its copy before it replies, at the cost of one call and one fsync. If its disk fails or stalls for 2 s, it replies with the copy in memory, because a block must work then too. Reusing the restore's exchange was rejected: it refuses a shard 0 without a record, where changes must succeed. `test_policy_change_directly_before_a_loss_is_kept` in `tests/backup/test_witnesses.py` also kills the gateway.

**Test.** The first three tests of `tests/backup/test_emptied_site.py`.
