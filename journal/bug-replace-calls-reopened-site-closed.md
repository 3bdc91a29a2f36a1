# `replace` refused a dead node of an open site

**Found by** the tester of the promises.

**Symptom.** After a reopening, one node died and its peers crashed. `replace` demanded `--accept-data-loss`, with which the site was open and healthy again.

**Cause.** Replicas that await a peer report their last flush, up to 300 s old. [Requiring proof](bug-replace-discards-only-copy-after-restart.md)
extended the refusal to every shard that had ever lost data, and to a new site before its first flush.

**Fix.** A replica starts a flush when it applies a closure, a reopening, a loss, or the first record of a generation. A reopening waits for the flushes of the reachable
replicas. Another shard adopts its record only after a majority of shard 0 has flushed the closure, so no crash leaves that record without it.
`replace` uses the newest policy revision, because a peer may have been down during the reopening. A flush inside `apply_entry` would hold the event loop.

**Cost.** One flush per such entry, and up to 2 s per reopening and lost shard beside a silent node. Peers that crash between the entry and the end of
its flush still cause the refusal, which is the safe outcome.

**Test.** `tests/backup/test_replacement_after_restart.py`. The expected failure in `tests/known_issues/test_replacement.py` omits the flush, as a crash before its end does.
