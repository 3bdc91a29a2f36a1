# A late site built the wrong version, or waited for the wrong thing

**Found by** a tester, and by the fault check (seed 803).

## The order of versions

**Symptom.** One put at a site that had missed a cutover delayed a rollback by all of `rollout_timeout_s`. With builds of five hours and rounds every six, scaled to seconds, one outage cost a site four cutovers.

**Cause.** The backfill always completed the active version first.

**Fix.** A building version that lacks fewer rows than the active one is filled beside it. A node also defers the active version if all of these hold:

- No peer has its rows, so copying does not help.
- At the measured rate, both builds exceed `rollout_timeout_s`, so the site would be late again.
- The building version lacks less than twice as many rows. A site that finishes a missed version lacks about as many again at the next cutover, so this is where deferring begins to shorten its absence.

**Rejected.** Always building the newer version first keeps an emptied replica, which could copy the active one in minutes, out of service for hours. It also doubles a small site's absence.

**Result.** The tester's rollback was active within 10 s instead of 45. Only unit tests cover the deferral; the run with four cutovers was not repeated.

## The worker's start

**Symptom.** On saturated cores, a site that restarted after a missed cutover was `version_not_ready` for 12 to 16 s instead of 2.

**Cause.** Its workers spent that time starting. [A higher priority](../promise-check.md) had not helped.

**Fix.** The node embeds rows of the active version in its own threads, with the encoder that it has loaded for puts. It embeds those only if no replica has them, so no search of that shard is delayed. Slow encoders still use the worker.

**Result.** A site of 2,000 documents, restarted beside eight busy loops on four cores, served after 8.9, 8.3, 10.6, 12.0, 8.3 and 10.2 s before. Afterwards it took 1.0, 1.0, **10.6,** 1.0, 1.0 and 0.8 s, in alternating sets of three.
The slow restart was not traced.

**Cost.** That work has the node's priority, and decodes its records under the GIL.

## Disk space

**Cause,** from reading. A node kept its retired index although the active one did not fit. The reserve of 256 MiB also blocked the refill of a few vectors after a power loss.

**Fix.** The retired index is removed if the active one then fits. Otherwise it stays, because a rollback may be the site's only way to serve. The active version's vectors may use half of the reserve.

**Tests.** `tests/node/test_backfill_moves.py` and `tests/node/test_late_site.py`.
