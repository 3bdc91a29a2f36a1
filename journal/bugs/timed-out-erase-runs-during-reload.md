# An `erase` that timed out removes a later reload's training pairs

**Found by** a tester of 6995882. 51396a0 has it too.

**Symptom.** A running backup blocked a node's pass, and `tenbridge erase --timeout 4` exited with 1 twice. A reload then saved drafts, the backup ended,
and the reload saved the final texts 20 s later. None of 20 training pairs remained, without a message, in 2 of 2 runs. With one `erase`, all remained. This breaks DUR-1.

**Cause.** The second request waited in `ErasureService._erasures` behind the blocked pass. Its log indexes were taken when it finally ran,
and a requested pass does not wait for reloads.

**Fix.** The gateway first reads an `ErasureScope` from the node, which confirms its logs and stores nothing. The request carries that scope, and every
attempt of its pass removes only the pairs that were outdated by then. A request no longer ends a scheduled pass's wait with that pass's own log indexes,
which could be newer: the scheduled pass returns, and the requested one starts.

**Options.** Discarding a request that nobody has polled recently leaves the interval until that timeout. Confirming the logs in the background
leaves up to 5 s after the caller's last answer. A paused node was suspected of running the old request when it resumed, but a test passed without the fix.

**Cost.** Two more calls per node when an erasure starts. While a node cannot confirm its logs, a poll takes 5 s instead of 2 s.

**Test.** `tests/erasure/test_abandoned_erasure.py`.
