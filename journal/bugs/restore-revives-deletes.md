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

## Refusing instead of repeating

**Fix,** from feature level 2 on. Each shard stores the digests of the ids that an entry deletes or makes private, and of the approvals that it withdraws, under the entry's term and index.
Every gateway copies them into an SQLite file: before it acknowledges its own, and once a second otherwise. `policy reopen` gets 409, with the ids, while the shard lacks such an entry and still has an older row or the approval.
An import records the backup's position, so a delete and a later put that the backup holds are no finding. `--accept-revived` reopens anyway, as after a mistaken delete.

The copy changes no document, so none of the six losses above can recur. Its worst fault is a wrong refusal. The case that was deleted and saved again is refused until it is saved once more, because its restored texts were deleted.

| Option | Why not |
|---|---|
| Each gateway records the requests that it serves | The reopening gateway would lack the others' deletes, and a case deletion names no ids |
| Copy only once a second | A delete just before the loss would be missed. That is the usual test, and a likely accident. |
| Derive the history from dead rows | An erasure removes their ids |
| Make revived documents private by itself | It would hide the first half of a lost replacement, and deleted texts would still be served within the bank |

Testers and a second reading found six gaps in the first version:

| Gap | Fix |
|---|---|
| Rolled-back disks reuse a term, so their new entries passed for the lost ones | A removal names its leader's id |
| Only the reopening gateway was asked, although it may have been emptied | The leader of shard 0 collects a report from every running gateway |
| A private put or case deletion after `accept-loss` found no row, and was not recorded, so a later discard undid it | Every private put is recorded. A shard that has lost data also records the hashes of deleted cases, with up to 2,048 exceptions. |
| A repeated put without a flag inherited the backup's, and passed for the client's choice | After a loss, a shard notes the row of each put with `private` false, in 29 bytes per id. Only such a put or a delete settles a lost flag, or under `default_private` a lost delete. |
| A record that a put had shortened was listed as deleted, which invited its deletion | It has the kind `shortened`, and the message says that a deleted record may have been saved again |
| A site that imported a backup of younger hosts had lower terms, so that backup seemed to hold its later deletes | Such a removal names the backup's generation, and is not compared with it |

**Revocations** are final, so they are repeated without asking: the gateway's copy of the policy now holds them. That needs no feature level. The copy already kept later restrictions of the policy.

**Cost.** A delete, a private put and a withdrawal wait for one more call. The median of 300 single deletes was 6.0, 7.4 and 6.4 ms with it, and 6.2, 5.6 and 6.0 ms without, alternately, on three nodes of a machine at a load of 27 on 32 cores.
A refusal for 100,000 revived documents of 200,000 took 0.38 to 0.46 s, before that wait was added. A backup without positions makes an id that was deleted and saved again before it count as revived.
A reopening waits up to a second for the gateways' polls. Each removed document and each private put takes 20 bytes for ever in its shard and on each gateway. A reopening after a loss hashes the live ids of each shard that has lost a removal. A gateway also reads the tokens' revision once a second.

**Still open.** If every gateway that has the copy is stopped, or loses its disk with the nodes, the remaining inputs equal those of a site that never had the delete, so no fix is possible. The copy is also empty before the finalisation and after a change of the shard count.
`--accept-revived` forgets the whole log entries of the accepted items, also if that reopening then fails, so a later restore does not report them.
A lost put that only changed a text or its metadata is not recorded: that would be a copy of every write.

**Tests.** `tests/backup/test_revived_items.py`. The expected failure is `test_delete_after_the_backup_survives_the_loss_of_the_gateways_too` in `tests/backup/test_restore_limits.py`.
