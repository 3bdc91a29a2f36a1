# A crash and then a power loss broke the audit chain

**Found by.** An independent check of the promises.

**Symptom.** A gateway was killed between a block's write and its fsync, restarted, and lost power in a simulation. `audit verify`
then failed as for tampering.

**Cause.** The restart read the last block from the page cache, and chained a durable file to it.

**Fix.** Recovery fsyncs a file before it reads it.

**Cost.** One fsync per start.

**Second case, from reading the code.** After a failed fsync, Linux may mark the unwritten pages as clean, so the restart's
fsync skips them. Recovery now writes the last block again, unchanged, unless the file's list of digests shows it as durable.

**Test.** `test_restart_syncs_the_block_that_it_continues` and `test_restart_rewrites_the_block_whose_fsync_failed` in
`tests/audit/test_damage_and_paging.py`. The second checks the write; no failing device was used.
