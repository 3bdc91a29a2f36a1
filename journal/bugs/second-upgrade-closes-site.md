# An upgrade after a downgrade closes an intact site

**Found by** an independent test of the operator's tools.

**Symptom.** The site closed with "shard 0 may have lost acknowledged writes" and the strictest policy, in 2 of 2 runs.

**Cause.** The earlier release's restore starts no generation of the shards, and leaves the gateways' `positions` of the abandoned history.

**Fix.** Positions carry the time of the last restore that started no generation. A node that names a later one makes the gateway discard them.

**Options.** Comparing a position's generation with the restore's time needs no new field, but discards the positions after that restore too: both have generation 0.

**Cost.** One number in the `positions` file and its message.

**Test.** `test_second_upgrade_keeps_the_site_open` in `tests/backup/test_witnesses.py`.
