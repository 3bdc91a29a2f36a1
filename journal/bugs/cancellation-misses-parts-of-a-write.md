# A cancellation missed parts of a write, and a cancelled deletion got 200

**Found by** testers, in four forms.

| Symptom | Cause | Fix |
|---|---|---|
| A cancelled deletion got 200, and deleted nothing | A deletion's result and a used-up key are both `None` | After its commit, the leader answers 409 if the cancellation key is applied. A cancellation commits that key before the others. |
| A key with an accent was not cancelled | The header was hashed as bytes, and the JSON string as UTF-8 | A cancellation covers UTF-8 and ISO 8859-1, and strips the key as HTTP does |
| A cancelled put deleted a legacy chunk that a later put had saved | The cleanup's keys depend on the linked ids, so no cancellation can derive them | The cleanup's entries check the cancellation key, and the leader checks the cleanup's own |
| A single `PUT` or `DELETE` could not be cancelled | Only `POST` was hashed | A document's path cancels both methods |

**Rejected.** A distinct result for a deletion would need a new log command, and so a finalised upgrade. Refusing keys that are not ASCII would break clients that never cancel.

**Cost.** A deletion that was complete before its cancellation can get 409, which is safe. A cancellation of records now commits one entry per shard, instead of one for each 256 items.
Requests to nodes have a new field, `origin`, which a node of 0.2.0 ignores.

**Tests.** `test_cancelled_write_is_refused`, `test_cancellation_finds_the_key_as_clients_send_it` and `test_cancelled_write_deletes_no_legacy_chunk` in `tests/records/test_write_outcomes.py`.

**More than 10,000 pairs,** found by a tester afterwards. A cancellation used up only the keys of that many. The leader now checks the cancellation key before it proposes pairs, and the numbered keys follow all that it has proposed.
The test is `test_cancellation_covers_more_pairs_than_it_names`.
