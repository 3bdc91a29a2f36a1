# A second upgrade discarded an intact SQLite registry

**Found by** an independent test of upgrades.

**Symptom.** After an upgrade, a downgrade to 315b27b, a round and another upgrade, the coordinator called its registry corrupt and rebuilt it from the
sites, in 3 of 3 runs. The rounds lost their base versions and times.

**Cause.** The first upgrade adds the table `checksum`. The earlier release writes entries without updating it.

**Fix.** A trigger deletes the checksum at each write of an entry. It is stored in the file, so it also runs for an earlier release. This release
inserts the new checksum in the same transaction, and computes one for a file that has none.

**Options.** Accepting a mismatch would end the detection of damage. A schema that the earlier release cannot write would break the downgrade.

**Cost.** Damage between the downgrade and the next upgrade is not detected, as before the first upgrade.

**Test.** `test_write_by_an_earlier_release_is_no_corruption` in `tests/registry/test_registry_damage.py`.
