# Erasure left training queries and ids

**Found by** an independent test of the known limits.

**Symptom.** After the receipt, a table file still held a deleted document's id, and the training query of an overwritten
document.

**Cause.** Tombstones, the row table, access requests and audit logs held ids. Pairs belonged to an id, so only a delete removed them.

**Fix for queries.** A stored pair has the hash of its document's text and the row that it was saved for. A put with another text
[sets the pairs aside](unchanged-reload-removes-pairs.md) for the next pass, and a restore skips them. A case deletion that a put overtook removes the pairs up to the selected row. Puts in the
logs of earlier releases lack the flag `removes_pairs`, so replicas agree after an upgrade.

**Cost.** Users load a document's pairs again after they edit its text. Saving a pair reads its document once.

**Still open for queries.** An independent test found that the pairs of a text that an earlier release overwrote survive. Those pairs
record neither text nor row, so the stored data is the same whether they came before or after the overwrite. Removing them would lose valid pairs.
The store of 4c9f90c proves it. One run saved "old", a pair and "new"; another saved "new", the pair and "new" again, as an unchanged reload does.
Both databases had the same seven keys and values. The first pair must go and the second must stay, and the earlier release's erasure has removed
the logs and old values that differed. So no rule can be right for both.

**Ids.** A pass now empties the ids of dead rows. Tombstones hold `hash_document_id`, whose first four
bytes give the shard. Stored tombstones are converted at open. To apply a backup's tombstones, the leader builds an index from digests to
live rows, which costs 16 bytes for each row until it restarts. Audit logs keep ids
on purpose: they record who asked for which document, and a hash chain protects them against edits.

**Ids in access requests.** A pass commits `EraseReferencesCommand`, which empties `document_id` in each ended request whose document is not shared.
Emptying it at the delete would hide from the analyst which request has just ended, and miss the requests that an earlier release ended.
A private document counts like a deleted one, or the requester could watch for its deletion. The cost is a list entry without an id; the audit logs still have it.

**Test.** `tests/storage/test_training_pairs.py`, `tests/erasure/test_dead_rows.py`, `test_references.py` and `test_deleted_ids.py`. The expected failures are
in `tests/known_issues/test_storage.py`.
