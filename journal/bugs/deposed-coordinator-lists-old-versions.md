# A deposed coordinator listed old versions

**Found by** a tester, from an assumption in [the design of the fence](../coordinator-fencing.md). 51396a0 has it too.

**Symptom.** The leader was paused for 0.55 s. Meanwhile etcd was wiped, a standby committed a rollback, and etcd was restored.
The old leader then omitted a version that a search had used, in 5 of 5 trials.

**Cause.** It confirmed its epoch at the sites only after a gap of over 2 s between two checks of its fence.

**Fix.** The threshold is gone. A leader with standbys confirms its epoch at a majority of sites before every answer. Waiting requests share one confirmation,
and a site answers a repeated reservation with a linearizable read instead of a log entry. The script shows 0 of 5.

**Rejected.** Delaying every takeover by 2 s would still depend on clocks.

**Cost.** With several coordinators, each request takes a round trip to a majority of sites. Without one it gets 503 at once, not only after the resignation 15 s later.

**Tests.** `test_briefly_paused_leader_is_not_revived_by_a_restored_registry`, which replaces the test of the removed counter, and
`test_concurrent_requests_share_a_confirmation_that_begins_after_them`, in `tests/coordinator/test_coordinator.py`.
