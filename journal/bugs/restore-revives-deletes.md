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

**Failed attempt (0325c37).** Every gateway followed each shard's deletes into an SQLite file, with their log positions, and repeated them
when the shard had a new generation. An independent test showed that this silently removed confirmed data:

| Trigger | Effect |
|---|---|
| A case is deleted and saved again after the backup | A restore returned 0 of its 20 documents |
| A row is loaded again with a shorter text | A restore returned 1 of its 5 old chunks, a state that never existed |
| A downgrade and a second upgrade | 20 of 20 live documents were deleted, without any fault |
| A stopped gateway returns after all other hosts were rolled back | It deleted a newer put |
| A second loss after deletes were undone on request | They were repeated |
| One flipped bit in the file | Another document was deleted |

A stalled file also did not hold back a reopening, and the median delete took 18 to 36 ms instead of 6 to 11 ms on a shared machine.

**Why it was removed.** Checksums and history ids would close the last four. The first two follow from the design: a delete is often half
of a replacement, and the journal lacks the put. A content hash covers only an equal text under the same id. Surplus chunks and
`--replace-cases` delete other ids than they save, in other shards and requests, and so may any client. Only a copy of every put would be
right, which makes a gateway a replica that holds texts. A closed site whose administrator repeats the deletes is the lesser fault.

**Still open.** `test_delete_after_the_backup_survives_a_restore_and_reopening` in `tests/backup/test_restore_limits.py` is the expected
failure. `tests/backup/test_restore_order.py` guards against the first two losses and the fourth.
