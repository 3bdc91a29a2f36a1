# An erased id stays in watch events, and as a digest (open)

**Found by** a review of the manual, which stated it as a limit.

**Symptom.** After a receipt, other banks' watch events name the deleted document for up to 90 days, and several stored digests confirm a guess of its id.

**Why no receipt can cover the events.** An event has been delivered to another organisation, whose webhook, backups and analysts have it too. An erasure must end while a member is absent, so it cannot wait for that member.
A best-effort removal was not built, because it contradicts two promises: an event stays for 90 days, also if its document is deleted, and a delay loses none. An owner's scheduled pass would blank an alert that nobody has read.
Events [now do expire](events-outlive-retention.md) in every state of the site.

**Why digests remain.** Each answers the question "has this id been seen?" for an id that a later request supplies. Whatever answers that also confirms a guess, and a key does not help, because it would be on the same disk.

| Digest | Without it |
|---|---|
| A watch's known records | A record that is deleted and saved again gives a second event |
| A shard's tombstones | A deleted record's legacy chunks can stay shared. This was tried: with no tombstone written, `test_replaced_legacy_row_stays_linked_until_its_chunks_are_deleted` fails, as the only one of 191 tests of storage and records. |
| The gateways' copy of removals | A restore revives deleted documents unnoticed |

Tombstones could be dropped at a site without legacy rows. That was not built: the other digests would remain, as would the [ids in the audit logs](erasure-leaves-ids-and-queries.md).

**Expected failures.** `test_erasure_removes_the_id_from_watch_events` and `test_erasure_removes_the_digest_of_a_deleted_id` in `tests/known_issues/test_storage.py`.
