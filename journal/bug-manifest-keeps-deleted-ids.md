# An upgraded database's MANIFEST keeps deleted ids

**Found by** an independent test of upgrades and erasure.

**Symptom.** After the upgrade and an erasure's receipt, RocksDB's `MANIFEST` held ids that the earlier release had deleted.

**Cause.** That release's tombstones had the id as their key. The `MANIFEST` names the first and last key of each table file, also of removed ones,
until the database opens again.

**Still open.** No fix was tried. A restart after the first erasure removes them.

**Expected failure.** `test_compaction_removes_the_id_of_an_earlier_tombstone_from_the_manifest` in
`tests/known_issues/test_storage.py`. It shows the cause, without an upgrade.
