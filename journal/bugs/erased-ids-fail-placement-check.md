# After an erasure, a node without `placement.json` refused its own data

**Found by** an independent test that zeroed the file.

**Symptom.** The node exited, claiming that its shards were of another `shard_count`.

**Cause.** The check computed the shard of every stored id. An erased id is empty, which gives shard 0.

**Fix.** `scan_row_ids` skips empty ids.

**Test.** `test_erasure_removes_deleted_ids_from_all_but_the_audit_logs` in `tests/erasure/test_deleted_ids.py`.
