# One wrong clock numbered a full recovery below the previous one

**Found by** a review of the manual, which required the coordinator's clock not to be behind, although the guarantees assume no synchronised clocks.

**Cause.** A full recovery numbers its version by the Unix time, because a client may remember a number that no site has kept. It read only the coordinator's clock.
In the simulation, a clock 50,000 s behind at the second of two recoveries, or that far ahead at the first, made the active version go backward.

**Fix.** Each site's witness reports its time, and the number follows the median of all clocks.

**Rejected.** The maximum, with which one fast clock would spoil the next recovery.

**Cost.** One ignorable field. A bank at release 0.2.0 reports no time. If most clocks are wrong and every copy of the number is lost, nothing can order the two recoveries.

**Test.** `tests/coordinator/test_recovery.py::test_one_wrong_clock_does_not_order_two_full_recoveries_backward`.
