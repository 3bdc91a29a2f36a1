# A restored site showed its analysts deleted documents

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** 20 documents were deleted after a backup. After a restore from nothing, the site's own searches and reads returned all 20.

**Cause.** The closure applied only to other members.

**Fix.** A closed site counts as `refused` in its own searches too, with the notice `data_loss`, and its analysts' reads get 403. Loaders can still read, to repeat the deletes.

**Options.** Refusing only after a restore, and not after other losses, would add a case for little gain: the others can revive deletes too, or give a false "no match".

**Cost.** With fewer than ten banks and the default coverage, the closed bank's own searches fail, as the others' already did.

**Test.** `test_restore_from_nothing_keeps_later_restrictions_and_hides_deleted_documents` in `tests/backup/test_emptied_site.py`.

## After the reopening

Unless the administrator repeated the deletes, the documents were served again.

**Options.**

- Audit logs hold only the first 1,000 ids of a deletion, no `except_ids` and no log position. Ordered by clocks against the backup,
  a repeated delete could remove a document that was saved again.
- A journal of the requests would exist at one gateway only, and the retry of a case deletion no longer finds the ids.

**Fix.** Every gateway follows each shard's deletes into an SQLite file: an id's digest, and a position at which it was deleted. The gateway
that serves a delete updates its file before it answers. When a shard has a new generation, the gateway sends the entries back, and the log
treats them like the tombstones of a [newer backup](bug-restore-keeps-state-older-than-backup.md). A reopening waits for that.

**Cost.** A delete takes one more call to the leader and an SQLite commit. The file grows with the number of deleted ids. A reopening needs
a leader of every shard. A restore that is meant to undo a mistaken delete needs `--undo-deletes`.

**Still open.** If the gateways lose their disks together with the nodes, the site is in the same state with and without the delete, so
no fix exists short of storing deletes at other banks. A gateway whose file fails still acknowledges deletes, since they have taken
effect. A case deletion cannot name the documents that are lost at that moment, so only its shard remembers it.

**Deletes by log index.** The first version read the ids of dead rows. An erasure empties those, so a gateway that was down or empty
until then missed the deletes, and the delete of a lost document had no row at all. A shard now stores the digests that each entry
deletes, and marks a digest whose id is saved again. Looking digests up among the live rows instead would have hashed every id at the first
delete. The cost is about 20 bytes for each delete, and one lookup for each new id. An upgrade builds the list from the old tombstones.

**Tests.** `tests/backup/test_deletion_journal.py`. `test_delete_after_the_backup_survives_a_restore_and_reopening` in
`tests/backup/test_restore_limits.py` has the open cases as expected failures.
