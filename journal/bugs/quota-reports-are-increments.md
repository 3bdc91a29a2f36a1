# A resumed node refused a compliant member, and a restarted one doubled its quota

**Found by** an independent test of the clients. At 570 searches a minute under a quota of 600, a node that had been paused for 66 s refused 18 of 475.
Under a quota of 300, a node that had been down raised the answers from about 535 to 835.

**Cause.** Nodes reported increments. Queued ones were charged on arrival, and those for an absent node were lost.

**Fix.** A report is the sender's whole bucket: its level, and each node's running total of admitted queries. The receiver takes the maximum of
each total. Its new level is the lowest of three: its own plus the queries that it lacked, the sender's plus those that the sender lacked, and the sum of
both levels. The last keeps usage on alternating sides of a partition from becoming debt. A report under another quota is ignored, since the next one repeats it.
The reproductions now have 0 refusals and 545 answers.

**Rejected, by reasoning.** Timestamps on increments need synchronised clocks, and do not help a restarted node. The maximum of the levels loses
concurrent bursts, and keeps a stale report's level.

**Cost.** Nodes report every bucket twice a second, also when idle. `report_quota_usage` has a new payload; an older `quota-usage.json` still loads.
A node whose own total went backward, as with an empty disk, may admit up to one bucket before the first report arrives, which is not repaid.

**Test.** `tests/security/test_quota_reports.py`.
