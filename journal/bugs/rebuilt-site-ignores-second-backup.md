# At a rebuilt site, writes between two restores share a private document and lose a moved one

**Found by** an independent test of restores.

**Symptom.** After the restore of an older backup, a put without a flag missed the newer backup's `private`, and a case deletion removed a document that the newer backup had in another case.

**Cause.** A shard stored the origins behind such writes only after a loss, and a rebuilt site knows of none.

**Fix.** It also stores them once it has restored state. Recording a loss instead was rejected: that changes every revision, and applies case deletions to later backups.
In the tester's model, 29 shared and 9 lost ids of 2,401 became 0.

**Cost.** After a restore, puts and deletes do the reads that they do after a loss; not measured. A put without a flag becomes private if the backup's document is,
as after a loss: 45 ids of the model are private that would be shared without the loss, against 33 before.

**Test.** `test_writes_between_two_restores_of_a_rebuilt_site_count_for_the_second` in `tests/backup/test_restore_origins.py`.
