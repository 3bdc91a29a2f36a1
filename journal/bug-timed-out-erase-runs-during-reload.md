# An `erase` that timed out removes a later reload's training pairs

**Found by** a tester of 6995882. 51396a0 has it too.

**Symptom.** A running backup blocked a node's pass, and `tenbridge erase --timeout 4` exited with 1 twice. A reload then saved drafts, the backup ended,
and the reload saved the final texts 20 s later. None of 20 training pairs remained, without a message, in 2 of 2 runs. With one `erase`, all remained. This breaks DUR-1.

**Cause.** The second request waits in `ErasureService._erasures` behind the blocked pass. `_run_due_pass` discards requests only if the logs are unconfirmed.
It takes the log indexes when the request finally runs, and a requested pass does not wait for reloads.
From reading only: one `erase` behind a scheduled pass that waits for a backup, a round or disk space does the same.

**Open.** No fix has been tried: it was found too late to test one.

**Proposed fix.** Take a request's log indexes when it arrives, after confirming the logs, and keep them for a repeated pass. Later drafts are then out of its scope.
Discarding a request that nobody has polled recently is smaller, but leaves the interval until that timeout.

**Expected failure.** `test_erasure_that_timed_out_behind_a_backup_keeps_the_pairs_of_a_later_reload` in `tests/known_issues/test_abandoned_erasure.py`.
