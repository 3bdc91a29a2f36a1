# Overload by long searches was not shed

Found by the independent test of overload.

**Symptom.** At three times the capacity of 6 phrase searches per second, 0.8 to 2.5 were answered, and none got 429.

**Cause.** A node reported only the wait before a scan's first slice, and new scans go first. All scans shared the threads until all expired.
Searches with a site filter were never reported to admission.

**Fix.** The delay includes the waits between slices. A node refuses a scan at 8 ms if earlier ones have waited for a quarter of their timeout.
The lowest limit of long searches is 3, since 8 of them outlast a timeout. A limit that still refuses searches is doubled, not lifted.
Each set of filtered sites has its own limit. Repeating the node's check at every service level was tried and dropped: in simulation it
answered 74 instead of 81 of a possible 100 at three times the capacity, and 6 instead of 3 at six times.

**Result.** 13.8 and 14.8 answers per second in two runs, with 3% and 6% of 503. The control passes. Why this exceeds the capacity that closed-loop clients measured was not examined.

**Second fix.** With [queues per user](batch-fails-other-users.md), two runs had 33% and 16% of 503, and the first only 14 of 429. A node's refusal comes
within 50 ms, so admission counted it as a batch that met the target. It now halves the limit of long searches, at most once per 250 ms.
Three runs then had 0%, 5% and 2% of 503, and 12.5, 9.5 and 12.3 answers per second.

**Cost and limits.** The limit recovers more slowly. In simulation, a node that gets six times its capacity still answers almost nothing.
That needs so many gateways that their lowest limits add up to it. A node's refusal gives 503, not 429.

**Test.** `tests/search/test_overload.py`; the case of six times is an expected failure.
