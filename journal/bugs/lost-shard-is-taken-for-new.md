# A shard that was lost together with shard 0 counted as new

**Found by** an independent test of the operator's tools.

**Symptom.** After such a loss, a case deletion and a restore, another bank found 10 deleted and 10 private documents. It showed in 3 of 31
losses, and in 2 of 2 if the nodes kept their rollout record.

**Cause.** An empty shard asked shard 0 for a site id or a recorded loss. An empty shard 0 has neither until it has noticed its own loss. The
shard then recorded no loss, and so stored no marks for the restore.

**Fix.** The shard first requires a confirmed read of shard 0's record. Shard 0 adopts one only after it has closed the site.

**Rejected.** The record's list of initialized sites: it can name a new site before a slow shard has started. Waiting inside the call to
shard 0: the same task makes shard 0 adopt its record.

**Cost.** One call before an empty shard's first record.

**Test.** `tests/backup/test_lost_shards.py`.
