# A shard stays down after two disks were mounted late

**Found by** an independent test of the recovery from lost data.

**Symptom.** Two of three nodes started before their volumes were mounted, and were restarted with them. The shard stayed down,
although each disk had every document. This is a regression: before generations it recovered.

**Cause.** The two empty replicas start a generation, which excludes both returning disks.

**Fix.** An excluded replica asks its peers whether their history contains its last entry, by term, index and
[leader id](rollback-reuses-position.md). If so, its disk equals a peer's whose log was cut. It takes that peer's generation and the
loss mark, and the rules for cut logs apply unchanged (`node/state/readmission.py`). The systemd units also have `RequiresMountsFor`.

**Rejected.** Emptying such a disk: that leaves one copy until the refill ends. Comparing only term and index: rolled-back disks repeat both.

**Simulation.** `shard_log_readmission.py` adds readmissions, with delayed replies, to the simulation with emptied, cut and old disks. It
compares whole histories; the comparison by entry id runs only on real processes. Seeds 0 to 999 passed. Admitting every disk violates agreement.

**Cost.** The site stays closed until it is reopened, and each node's process restarts once more.

**Still open.** If the third node had missed an entry, as when it stopped first, the histories diverge. Each may hold the only copy of
acknowledged writes, so no automatic choice is safe. Emptying the third node keeps the writes from before the late mount.
`test_either_choice_after_late_mounts_loses_an_acknowledged_entry` tries both choices in the simulator. A third node without a client's write in
the new generation could empty its replica by itself. That was not built: only its log shows this, and only until its compaction after 5 to 10 minutes.
The shard's state could show it for documents, because a closed shard refuses them. But shard 0 accepts revocations, policy changes and manifests while the site is closed, as the recovery requires.
Emptying it would lose those, and the site serves nothing without shard 0. So that rule would not end the outage in a site of three nodes, which all host it.

**Tests.** `tests/backup/test_late_mounts.py`, and an expected failure in `tests/known_issues/test_shard_losses.py`.
