# After an upgrade, `replace` destroys the only copy of lost writes

**Found by** a tester of 886cd6e. 51396a0 has it too.

**Symptom.** Under 4c9f90c, shard 1 lost every copy and the site closed. A reload of over 16 MiB flushed shard 1 only, and the site was upgraded within five minutes
of the closure. Node 2 stayed stopped, with its former disk. `cluster replace` exited with 0 without `--accept-data-loss`, and no file held the lost documents
afterwards, in 2 of 2 runs. It refused without the earlier release, and in a first script in which shard 0 had never been flushed.

**Cause.** `_is_site_proven_open` assumes that a shard's flushed record follows a flushed closure. 4c9f90c kept no such order.
The upgraded peers await node 2 and replay nothing, so they report `is_initialized` without a closure or `has_lost_data`.

**Fix.** A committed closure is in a majority of shard 0's logs, whichever release wrote it. At its start, a replica scans its unapplied entries, and reports
the index of the last closure or loss. `replace` refuses until a peer has applied that index. Earlier releases marked no shard after a loss, so a shard
of generation 0 always needs the answers of enough replicas of shard 0.

**Rejected.** A marker that the present release has flushed the database would refuse every node that dies during an upgrade.

**Cost.** A start reads the unapplied entries once more, usually below 16 MiB per shard. `replace` also refuses if an earlier release closed and reopened
the site without a flush, or if an upgraded site's shard 0 has too few answering replicas.

**Test.** `test_replace_keeps_the_only_copy_if_the_closure_was_not_flushed` in `tests/backup/test_replacement_after_restart.py`, where patches stand in for the
earlier release, and `tests/node/test_log_tail.py`. With files of the real 4c9f90c, `replace` now exits with 1, and still accepts a dead node of an open site.
