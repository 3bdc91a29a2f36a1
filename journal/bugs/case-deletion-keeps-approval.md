# An approval outlived the deletion of its case

**Found by** an independent test of the clients, in about half of the trials in which an unchanged put overlapped the deletion.
The independent promise check found it too, and that a dry run then counted too few documents.

**Cause.** The deletion skips a row that was overwritten after it was selected, and an unchanged put keeps approvals.

**Fix.** The deletion reads one snapshot, and matches `except_ids` by id.
An overwritten document counts as deleted before the put, so its access requests end.

**Cost:** a new field in the log entry, so that older logs replay as before. **Test:** `test_case_deletion_ends_the_request_of_an_overwritten_row`
and `test_dry_run_counts_documents_that_are_overwritten_meanwhile`.

**Pairs.** They stayed at first, and were [fixed later](erasure-leaves-ids-and-queries.md). The test is
`test_case_deletion_removes_only_the_earlier_pairs_of_an_overwritten_row` in `tests/storage/test_training_pairs.py`.
