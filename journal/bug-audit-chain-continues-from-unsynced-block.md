# A crash and then a power loss broke the audit chain

**Found by.** An independent check of the promises.

**Symptom.** A gateway was killed between a block's write and its fsync, restarted, and lost power in a simulation. `audit verify`
then failed as for tampering.

**Cause.** The restart read the last block from the page cache, and chained a durable file to it.

**Fix.** Recovery fsyncs a file before it reads it.

**Cost.** One fsync per start.

**Still open.** After a failed fsync, Linux may mark the unwritten pages as clean. A running process rewrites that block; a
restarted one does not. This was not tested.

**Test.** `test_restart_syncs_the_block_that_it_continues` in `tests/audit/test_damage_and_paging.py`.
