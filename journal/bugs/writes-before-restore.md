# Writes before a restore shared a private document and revived a case

**Found by** an independent test of the operator's tools.

**How it showed.** Between a loss and `backup restore`, a put without `private` edited a private document, and a case was deleted. After the reopening, another bank found both.

**Cause.** The put took the lost document for a new one, and the restore skipped it. The case deletion left no record.

**Fix.** After a loss, a shard marks the ids whose flag it had to assume, and the deleted cases with their excepted ids. The restore saves a marked document again as private if the backup's is, and skips the documents of marked cases. The log decides both, so concurrent writes win.

**Options.** Refusing those writes while the site is closed would also refuse the deletions that the administrator must repeat, and would not cover a restore after the reopening.

**Cost.** Three log commands. A shard that has lost data stores a small key per new document and deleted case from then on.

**Test.** `test_writes_before_a_restore_apply_to_the_lost_documents` in `tests/backup/test_emptied_site.py`.

The reproduction script waits for the closed site to be `healthy`, which it [no longer is](healthy-while-searches-fail.md). It passes when it waits for `replicas_healthy`.
