# A backup of an emptied shard claimed every acknowledged write

**Found by** an independent test of the operator's tools.

**How it showed.** A scheduled `backup create` between a shard's loss and its restore exited with 0, with 109 of 200 documents.

**Cause.** Opening an export checked neither the site's closure nor whether the shard had been checked for a loss.

**Fix.** A node opens an export only if the shard has a rollout record, which it adopts after any loss has closed the site, and the
site is open. Otherwise the backup gets 503 or 409, and no file appears.

**Rejected.** A flag in the file and a warning: a rotation that trusts the exit code would still expire the complete backup.

**Cost.** Writes to a closed site cannot be backed up until it is reopened.

**Test.** `test_backup_is_refused_from_a_loss_until_the_site_is_reopened` in `tests/backup/test_emptied_site.py`.
