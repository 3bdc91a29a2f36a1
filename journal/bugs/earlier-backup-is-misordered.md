# A restore misjudged the order of an earlier release's backup

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore from nothing under 4c9f90c and the upgrade, a newer backup's edits and flags were skipped without a report.
And after a loss, a backup from before the upgrade made private a document that was explicitly shared after it.

**Cause.** Such a backup and an upgraded shard both have generation 0. Equal generations counted as up to date, and a later loss made every write unordered.

**Fix.** Against such a backup, a write is up to date exactly if its term has a leader id, which only terms since the upgrade have. Other writes are of
[unknown order](restore-keeps-state-older-than-backup.md), and are reported.

**Cost.** An intact site also reports the documents that it edited or deleted between that backup and the upgrade.

**Test.** `test_only_a_write_since_the_upgrade_is_newer_than_an_earlier_release` in `tests/backup/test_restore_origins.py`.
