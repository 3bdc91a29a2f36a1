# After an upgrade, `replace` destroys the only copy of lost writes

**Found by** a tester of 886cd6e. 51396a0 has it too.

**Symptom.** Under 4c9f90c, shard 1 lost every copy and the site closed. A reload of over 16 MiB flushed shard 1 only, and the site was upgraded within five minutes
of the closure. Node 2 stayed stopped, with its former disk. `cluster replace` exited with 0 without `--accept-data-loss`, and no file held the lost documents
afterwards, in 2 of 2 runs. It refused without the earlier release, and in a first script in which shard 0 had never been flushed.

**Cause.** `_is_site_proven_open` assumes that a shard's flushed record follows a flushed closure. 4c9f90c kept no such order.
The upgraded peers await node 2 and replay nothing, so they report `is_initialized` without a closure or `has_lost_data`.

**Open.** No fix has been tried: it was found too late to test one.

**Proposed fix.** Accept a waiting replica's state as proof only if the present release flushed it after catching up, which a marker in the database would record.
The cost: a node that dies during the upgrade can need `--accept-data-loss`.

**Expected failure.** `test_replace_keeps_the_only_copy_if_the_closure_was_not_flushed` in `tests/known_issues/test_upgrades.py`. Patches stand in for the earlier release.
