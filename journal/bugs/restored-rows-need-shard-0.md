# Updates of upgraded or restored rows need shard 0 (open)

**Symptom.** While shard 0 has lost its majority, such updates fail in the other shards too. The site answers no search then either.

**Cause.** Another shard's loss can revive legacy chunks `ID#N`. The operator repeats the deletes while the site is closed, and those must find the chunks. Only shard 0 knows of the closure.

**Attempt.** Letting the leader's copy of the policy decide after a second [was built and removed](../recovery-trial.md): it acknowledged a delete whose chunk stayed shared.

**Proof.** The leader of `ID` cannot tell a dead shard 0 from one that is cut off, has lost data, and holds a revived chunk. To acknowledge in both cases, it would have to delete that chunk later.
The queue of level 2 could do so for a marked chunk. But a chunk of release 0.1.0 looks like a separate document `ID#2`, so only the caller can decide, and the write must tell it with a 409.
That answer needs the shard that may hold the chunk.

**Expected failure.** `test_restored_row_of_another_shard_is_updated_while_shard_0_is_down` in `tests/known_issues/test_absent_processes.py`.
