# A rolled-back shard ignored lost deletes and newer backups

**Found by** a test of the deletion journal, which failed in 1 of 3 runs. A change to the tombstones was suspected first, but
the fault reproduced without it.

**Symptom.** After a rollback of a node's disk and a reopening, a deleted document was served, although the gateway's journal held the delete.

**Cause.** A position counted as part of the shard's history if its generation had reached that log index. A rolled-back node
keeps its generation until the loss is detected, and meanwhile uses the lost indexes again, if only for control entries.

**Fix.** The journal and a backup's cursor record the entry's term and the random id of its leader, and the shard looks those up in its
term history. A restore from nothing adds the backup's last entry to that history. Backups without a leader id are still compared by index.

**Cost.** Two more integers in each row of the journal.

**Still open.** A put between the rollback and its detection has the same origin as one from before the rollback, so the journal's delete
or the backup replaces it. Only a gateway that does not know the lost entries accepts such a put. Before this fix, it survived if the node
had passed the lost index, together with all deleted documents. Terms do not order the two histories, since either may have held more elections.

**Tests.** `test_rolled_back_node_that_reuses_log_indexes_gets_its_deletes_and_documents_back` in `tests/backup/test_deletion_journal.py`.
The expected failure is `test_put_after_an_undetected_rollback_survives_a_lost_delete` in `tests/known_issues/test_storage.py`.
