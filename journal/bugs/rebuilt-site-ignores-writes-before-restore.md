# A restore into a rebuilt site ignored the writes before it

**Found by** an independent test of the operator's tools.

**Symptom.** A consortium was provisioned again. A case was deleted and a private document was put without a flag. `backup restore` then brought the case back, and left the document shared.

**Cause.** A shard [marked such writes](writes-before-restore.md) only after a loss, and a rebuilt site knows of none.

**Options.** Marking every absent flag needs up to two reads for each document of every load. Taking all flags as absent would undo an explicit sharing.

**Fix.** Every shard with a generation marks its case deletions. Every shard marks the ids that are put with `private` false. For a backup that precedes
the shard's first generation, a flag counts as absent unless its id has that mark or was deleted.

**Cost.** One more log entry per shard for a case deletion, a lookup for each of its `except_ids`, and a stored digest for each deleted case and explicitly shared id.

**Test.** `test_writes_to_a_rebuilt_site_count_for_its_restore` in `tests/backup/test_restore_origins.py`.
