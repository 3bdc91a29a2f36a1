# The first resize estimated its end in 5,049 hours

**Found by** a tester.

**Cause.** A provisioned or restored placement has `start_time` 0 until its targets are chosen, and the estimate extrapolated from that.

**Fix.** There is no estimate until then.

**Cost.** None.

**Test.** The test of the progress in `tests/placement/test_planning.py`.
