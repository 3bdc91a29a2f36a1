# Clients abandoned writes whose outcome was unknown

**Found by** testers. After a 504 and then a 413, the SDK split a batch under new keys, and the first attempt later revived eight deleted documents. Repeating a failed `put_document`,
as the manual advised, revived a delete in 1 of 12 trials. An interrupted `tenbridge delete` removed a later load.

**Cause.** Only `tenbridge load` cancelled its unanswered requests. A gateway that resumed from a pause could also commit a write before its [probes](half-closed-connection.md) had shown that the client was gone.

**Fix.**

- The SDK counts a call's attempts without a definite answer. If the call then fails or is split, it cancels the write at once.
- If that fails too, or the caller was interrupted, the client keeps the cancellation, and sends it before any write that names the same record or a case. The error carries it for other clients.
- A gateway whose client has already sent its FIN waits 0.25 s for the probes before it starts any write.
- `tenbridge delete` records and cancels pending requests like `load`. A record of another site is no longer removed after an hour.

**Rejected.** Repeating the old call before the next write would need no server support, but would apply it after other clients' writes. Cancelling before *every* later write is simpler,
but one dead shard would then stop the client's deletes in all others. A deadline in the request would need synchronised clocks.

**Cost.** A failed write returns later, by one attempt per URL. A later write of the same record needs every shard. A half-closing client waits 0.25 s per write.

**Limit.** A killed process cancels nothing, unless it records its calls through `wrap_call`, as the commands do.

**Tests.** `tests/client/test_abandoned_writes.py`, `test_write_that_was_abandoned_before_its_arrival_is_not_started` in `tests/web/test_half_close.py`, and `tests/loading/test_site_requests.py`.

**Two gaps in the first fix,** found by a tester. The client skipped a line with a byte order mark when it listed a write's records; now any line that it cannot read conflicts with every write.
It also gave up a cancellation at the first gateway of 0.2.0, which refuses that of a single record; now it tries every URL. If all of them run 0.2.0, it only logs a warning.

A write directly after `task.cancel()` overtook the cancelled task, which records its abandoned write only as it ends. A call now waits for such tasks.

**Policy, tokens and nodes.** These changes are cancelled in the same way, since a late one could release a field again. Shard 0 accepts that cancellation while it awaits a restore, and the route
works without the audit disk; otherwise a pending cancellation could prevent a reopening, a block or a revocation.

**Still open.** Feedback, watches and access decisions cannot be cancelled. The last two keep their own keys or none, so each needs a further log command; that was not built.
The expected failure is `test_failed_feedback_is_cancelled` in `tests/client/test_abandoned_writes.py`.
