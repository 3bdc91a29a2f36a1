# A lagging gateway withheld responses with "the disk is too slow"

**Found by** the [400M series](../the-400m-tail.md#hard-cases): 29 searches at twice the peak rate. A [burst of batches](late-answers-in-bursts.md) reproduced it on a healthy disk.

**Cause.** A response waited at least 30 ms for its audit record, but the write starts only at the end of the turn, and its result is read in a later one. One long turn used up that time.
A gateway's child process also reserved only the disk's time in its timeout, not the wait for its parent's event loop. The series' logs do not say which applied there.

**Fix.** The last 30 ms are three steps, and a long turn uses up only one. A child reserves the measured duration of its recent flushes. The error now says "the disk or the gateway".

**Cost.** With a slow disk and a lagging loop, the 503 comes up to two turns later.

**Tests.** `test_write_that_a_long_turn_starts_after_the_deadline_gets_its_time` and `test_child_process_reserves_the_time_that_its_parent_needs_for_a_record` in `tests/audit/test_slow_disk.py`.
