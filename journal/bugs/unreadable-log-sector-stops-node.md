# One unreadable sector in a shard log kept a node from starting

**Found by** a tester, who made the reads of one offset fail with EIO. Every start ended with an error that named no file, and the node's intact shards were down too.

**Cause.** The log treated only wrong bytes as damage.

**Fix.** A replica that has peers treats a record whose read fails with EIO like a corrupt one: it ignores the rest of that segment, counts those entries as lost, and catches up.

**Rejected.** Doing so in every reader of the log. EIO can be transient, so a shard's only replica would discard acknowledged writes that a later start could read. It stops, and its error now names the file.

**Cost.** None while reads succeed.

**State files.** A read error was then injected into each kind of file of a node and a gateway. Fourteen of 33 stopped the process: all were small state files. Such a file now counts as corrupt, which each reader already handles.
That injection failed only the first sector, and a tester then found the same with the footer of a term segment, which is now built again. An unreadable audit file still makes the process refuse requests, and status says so: it cannot continue its chain without that file.

**Test.** `test_unreadable_segment_counts_as_lost_entries_only_on_request` and `test_unreadable_state_file_counts_as_a_corrupt_one` in `tests/storage/test_disk_errors.py`. In the tester's run on real processes, the node now catches up.
