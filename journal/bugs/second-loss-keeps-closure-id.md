# A second loss of one shard kept the closure id

**Found by** an independent test of the operator's tools.

**Symptom.** Shard 1 lost every copy, was restored, and lost them again. A reopening with the first `if_closure_id` succeeded, and an exact search
returned 18 of 40 documents.

**Cause.** A shard skipped the closure if the policy already listed the same reason.

**Fix.** The closure's id names the shard and its generation. Each loss closes the site again, and a retry does not.

**Rejected.** Closing at every call: a late retry would refuse a valid reopening.

**Test.** `test_second_loss_of_one_shard_changes_the_closure_id` in `tests/backup/test_lost_shards.py`.
