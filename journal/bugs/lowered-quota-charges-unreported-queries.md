# A lowered quota turned unreported queries into debt

**Found by** an independent test of the clients. Lowering a quota from 3,000 to 30 at 72% use refused the member for 58 and 67 s.

**Cause.** A node scaled its own level, but added the queries of its peers' last half second unscaled.

**Fix.** The running totals of a report count each query as a fraction of the quota that admitted it. If the member stops just before the change, the saved
level is 24 of 30 in two runs (21 and the reserve), against 32 before. Scaling the totals at the change was rejected by reasoning: a node may miss a quota.

**Remainder.** The original reproduction still waited 24 and 9 s. Its searches in flight are admitted under the new quota by all three nodes at once
(4 each in the second run). That is the documented repayment of a burst.

**Cost.** After a quota is raised, the last half second's queries can keep their fraction instead of their count.

**Test.** `test_lowered_quota_keeps_the_fraction_of_unreported_queries`.
