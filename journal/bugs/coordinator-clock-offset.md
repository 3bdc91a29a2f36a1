# A failover between unequal clocks cut over early, or stopped the rounds

**Found by** the independent check of the promises.

**Symptom.** With clocks 9 hours apart, a new leader activated a version at once while a bank was still building, or started no
round for 9 hours.

**Cause.** The starts of the build and of the schedule were stored in one host's time, and compared with another's.

**Fix.** The leader stores its name and time every 5 s. Another coordinator shifts both starts by the difference to its own clock, in
one transaction with its own reading. A start is never later than the present.

**Rejected.** Restarting the timeout at each failover: with one dead bank, each would delay the cutover by up to 5.5 hours.

**Cost.** One registry write every 5 s. The time without a leader does not count if another coordinator takes over.

**Test.** `test_failover_to_another_clock_keeps_the_rollout_timeout_and_the_schedule` in `tests/coordinator/test_recovery.py`.

## A step of the leader's own clock

Intervals now use the event loop's monotonic clock, anchored once to the wall clock. Times that users see stay wall times. A takeover shifts
the build's start also if the same coordinator returns, because clocks are most often stepped at boot. So no time without a leader counts
towards `rollout_timeout_s`, which can delay a cutover without a late bank by that time. The schedule still counts it by the wall clock:
an early round does no harm.

**Tests.** The two `test_clock_step_*` tests in `tests/coordinator/test_recovery.py`.
