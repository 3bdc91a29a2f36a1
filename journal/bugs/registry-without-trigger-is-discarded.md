# A second upgrade discards the registry if the first was to 4c9f90c

**Found by** a tester of [the earlier fix](second-upgrade-discards-registry.md), 6995882. 51396a0 has it too.

**Symptom.** 315b27b was upgraded to 4c9f90c, downgraded from a backup, ran a round, and was upgraded to the present code. The intact SQLite registry was called corrupt
and rebuilt, in 2 of 2 runs. The rounds lost their base versions and times; the models survived. Without the first upgrade it opened. This breaks UPG-1.

**Cause.** 4c9f90c creates the table `checksum` without the trigger `delete_checksum`, so a write by 315b27b leaves an outdated checksum. `_load_checksum` trusts it.

**Open.** At first no fix was tried: it was found too late to test one.

**Proposed fix.** Compute the checksum again if the file lacks the trigger. That alone would accept real damage from before the upgrade, which is worse than a lost history.
So do it only with evidence that 315b27b wrote last.

**Fix that was not adopted,** because it had no independent test or promise check. A file without the trigger gets a new checksum if 315b27b wrote last.
The evidence is the leader's fence, which every write replaces, and which has two fields in that release and three since.
It cost one more query per transaction, and did not detect damage while 315b27b ran. It had a unit test, and no simulation results.

**Expected failure.** `test_write_to_a_registry_with_a_checksum_but_no_trigger_is_no_corruption` in `tests/known_issues/test_upgrades.py`.
