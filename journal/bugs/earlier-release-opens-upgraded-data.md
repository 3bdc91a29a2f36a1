# Release 0.1.0 opened upgraded data, and trained at a bank that had opted out

**Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade, a stricter policy and a truncation of the logs, 0.1.0 started on the same data. A round included
the bank, and four policy settings were back at their defaults after the next upgrade.

**Cause.** The database's format stayed 1 although it had gained fields that a reader must not ignore.

**Fix.** The format is 2, and this release reads 1 and 2. Every database is marked and flushed when it is opened. A backup holds
the marker too, so the nodes of an earlier release refuse a newer backup that was installed on them.

**Rejected.** Marking only with the next commit: that stays in memory until a flush, while the log already holds new entries.

**Cost.** One flush per shard at the first start. From then on a downgrade needs an earlier backup, even if nothing was written.
The first fix left a new database unmarked until its first flush, so only unknown commands in its log stopped an earlier release.

**Test.** `tests/storage/test_format_version.py`. `tests/formats` opens version 1.
