# A case deletion with a restored key gets 200 and deletes nothing

**Found by** an independent test of restores. A regression of 1464b94.

**Symptom.** A restore brought back a case deletion's idempotency key but left a document of the case. The repeated deletion got 200, and the document stayed.

**Cause.** `_delete_cases` looked for remaining documents only if the key had expired, and a restored key has the current epoch.

**Fix.** A restored key gets the same check, and 409 while a document remains. Applying the deletion again was rejected: the document may be a later write.

**Test.** `test_case_deletion_with_a_restored_key_is_refused_while_its_document_exists` in `tests/backup/test_restore_origins.py`.
