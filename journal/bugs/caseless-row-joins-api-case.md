# A row without a case joins a case from the API

**Found by** an independent test of the [fix for split rows without a case](case-deletion-misses-split-row.md).

**Symptom.** The split row `7` had no case, and a put added a note to the case `7`. Deleting that case deleted the row too.

**Cause.** The row's own case is `7` again, and only a load of the real case moves it.

**Fix.** Before a case deletion, the gateway reads the document that has the case's id. If that is a row in its own case,
is not in `except_ids`, and the case holds other documents, the request gets 409 and names both.

**Options and limits.** Prefixing every own case made `delete_cases([ID])` of released programs miss. Sparing the row
silently fails too: the repetition of that request finds the row alone, cannot be told from its intended deletion, and
deletes it. Refusing the put would cost every put a read of another shard. Rows of earlier releases have no marker, and are
deleted with the case as they were then: their records equal those of a real case's document with the case's id
(`test_case_deletion_keeps_a_caseless_row_of_an_earlier_release`, an expected failure).

**Still open.** Until the row is loaded again, filters and `group_by` take it for a part of the later case, as in 4c9f90c.
Moving it was the attempt to fix that, and [lost writes](row-move-overwrites-put.md). Grouping by the marker would list
an edited chunk, which loses it, as a second hit of its case. Rejecting the case's rows would refuse ordinary exports.

**Proof for searches.** 4c9f90c documents that the row is its own case, so the filter `case_id=7` must match it while no other document has that case.
A note of the case `7` on another shard leaves the row's shard byte for byte the same, and that shard evaluates the filter alone.
A fix must therefore rewrite the row, which was the failed attempt, or make each search ask the other shards about each of its cases.

**Cost:** one read per case deletion, and the refusal. **Test:** `tests/loading/test_case_deletion.py`, and the expected failure
`test_row_without_a_case_is_not_grouped_with_a_later_case`.
