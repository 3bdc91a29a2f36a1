# A rolled-back shard ignored lost deletes and newer backups

**Found by** a test of the deletion journal, which failed in 1 of 3 runs. A change to the tombstones was suspected first, but
the fault reproduced without it.

**Symptom.** After a rollback of a node's disk and a reopening, a deleted document was served, although the gateway's journal held the delete.

**Cause.** A position counted as part of the shard's history if its generation had reached that log index. A rolled-back node
keeps its generation until the loss is detected, and meanwhile uses the lost indexes again, if only for control entries.

**Fix.** The journal and a backup's cursor record the entry's term and the random id of its leader, and the shard looks those up in its
term history. A restore from nothing adds the backup's last entry to that history. Backups without a leader id are still compared by index.

A gateway that does not know the lost entries accepts writes before the detection, and the journal or a backup then replaced those. Rows and
tombstones now record their term. A write stays if its term is later than the lost entry's, or is the same under another leader.

**Cost.** Two more integers in each row of the journal, and 10 bytes in each tombstone.

**Still open.** If the lost history held more elections, the write has a lower term, like one from before the rollback. Telling them apart
needs the lost history's whole list of leaders. Clocks would do too, but a wrong clock would then bring back deleted documents.

**Tests.** `test_rolled_back_node_that_reuses_log_indexes_gets_its_deletes_and_documents_back` in `tests/backup/test_deletion_journal.py`.
The expected failure is `test_put_after_an_undetected_rollback_survives_a_lost_delete` in `tests/known_issues/test_storage.py`.
