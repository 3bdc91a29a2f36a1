# A case deletion missed a chunk that a load moved

**Found by** the author of the [fix for stale checks](load-writes-after-stale-check.md), as its remainder. A row `INV#2` displaces
the chunk with that id to `INV#02`. A deletion of the chunk's case passed the new id's shard before the move, and the old id's after it.

**Cause.** Each shard deleted the case once, at its own time.

**Fix.** Once all shards have replied, the gateway asks each again, for chunks whose number has a leading zero. A copy with text
existed, at least empty, before its original was deleted, so the second pass finds it. That pass has its own idempotency key and
the barrier, and selects again if it found a row, because the load may overwrite the empty copy meanwhile.

**Options.** The loader cannot see a deletion that reaches the original's shard after the move. Rejecting the row `INV#2` would
break documented loads. A second pass over all documents could delete one id twice, and so a put that followed its first deletion.

**Cost:** one more request and log entry per shard and case deletion. **Test:**
`test_deletion_includes_a_chunk_that_moves_to_a_shard_that_it_has_passed`.
