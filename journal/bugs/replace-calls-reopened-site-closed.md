# `replace` refused a dead node of an open site

**Found by** the tester of the promises.

**Symptom.** After a reopening, one node died and its peers crashed. `replace` demanded `--accept-data-loss`, with which the site was open and healthy again.

**Cause.** Replicas that await a peer report their last flush, up to 300 s old. [Requiring proof](replace-discards-only-copy-after-restart.md)
extended the refusal to every shard that had ever lost data, and to a new site before its first flush.

**Fix.** A replica starts a flush when it applies a closure, a reopening, a loss, or the first record of a generation. A reopening waits for the flushes of the reachable
replicas. Another shard adopts its record only after a majority of shard 0 has flushed the closure, so no crash leaves that record without it.
`replace` uses the newest policy revision, because a peer may have been down during the reopening. A flush inside `apply_entry` would hold the event loop.

**A crash before the flush ended** still caused the refusal. A record in the [unapplied log](replace-trusts-unflushed-closure-after-upgrade.md) now counts too,
even if it is uncommitted: a leader proposes one only after any closure has committed. A logged reopening proves nothing, because the state machine can refuse it.
So a reopening is acknowledged only once a majority has flushed it; before, the wait ended after 2 s. Without that acknowledgement the site may be closed, and `replace` refuses.

**Cost.** One flush per such entry, and up to 2 s per reopening and lost shard beside a silent node. A reopening times out, but may apply, while no majority can flush.

**Test.** `tests/backup/test_replacement_after_restart.py` and `tests/node/test_log_tail.py`.
