# A restored site showed its analysts deleted documents

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** 20 documents were deleted after a backup. After a restore from nothing, the site's own searches and reads returned all 20.

**Cause.** The closure applied only to other members.

**Fix.** A closed site counts as `refused` in its own searches too, with the notice `data_loss`, and its analysts' reads get 403. Loaders can still read, to repeat the deletes.

**Options.** Refusing only after a restore, and not after other losses, would add a case for little gain: the others can revive deletes too, or give a false "no match".

**Cost.** With fewer than ten banks and the default coverage, the closed bank's own searches fail, as the others' already did.

**Test.** `test_restore_from_nothing_keeps_later_restrictions_and_hides_deleted_documents` in `tests/backup/test_emptied_site.py`.

**Still open.** After a reopening without repeating the deletes, the documents are served again. No complete fix exists: gateways may
lose their disks at any time, and a site that then loses its nodes is in the same state with and without the delete. Repeating the
deletes that surviving gateways know of was considered, and not built:

- Audit logs hold only the first 1,000 ids of a deletion, no `except_ids` and no log position. Ordered by clocks against the backup,
  a repeated delete could remove a document that was saved again.
- A separate journal needs an fsync before each acknowledgement, must reach back to the oldest backup, and would keep ids where no
  erasure reaches. It would help whenever the gateways survive.

`test_delete_after_the_backup_survives_a_restore_and_reopening` in `tests/backup/test_restore_limits.py` is the expected failure.
