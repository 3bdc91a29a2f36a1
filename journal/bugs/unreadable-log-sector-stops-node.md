# One unreadable sector in a shard log kept a node from starting

**Found by** a tester, who made the reads of one offset fail with EIO. Every start ended with an error that named no file, and the node's intact shards were down too.

**Cause.** The log treated only wrong bytes as damage.

**Fix.** A replica that has peers treats a record whose read fails with EIO like a corrupt one: it ignores the rest of that segment, counts those entries as lost, and catches up.

**Rejected.** Doing so in every reader of the log. EIO can be transient, so a shard's only replica would discard acknowledged writes that a later start could read. It stops, and its error now names the file.

**Cost.** None while reads succeed.

**Still open.** EIO in `log.synced`, a term segment or a state file stops the node. No fix was tried. `test_unreadable_rollout_record_is_ignored_like_a_corrupt_one` is an expected failure.

**Test.** `test_unreadable_segment_counts_as_lost_entries_only_on_request` in `tests/storage/test_disk_errors.py`. In the tester's run on real processes, the node now catches up.
