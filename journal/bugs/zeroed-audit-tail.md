# Zeros at the end of an audit log were not reported

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** With the last 4 KiB page of a running node's log zeroed, `audit export` returned 0 of 8 fsynced records. It and
`audit verify` exited with 0.

**Cause.** The fix for interrupted writes took any zeroed tail for one, and readers ignored an interrupted write in the last
file.

**Fix.** Readers ignore only a tail that is too short, which a write in progress can cause. A running process also compares the
end of the chain with the blocks that it has written, which covers a truncated or removed file. Zeros that extend past the end
that an intact header declares are damage, also after a restart.

**Rejected.** Reporting every `.truncated` file as damage: each power loss would then fail `verify` for good.

**Cost.** After a power loss, `verify` can fail until the process has started again.

**Test.** `test_zeroed_tail_is_reported` and the two tests after it in `tests/audit/test_damage_and_paging.py`.

**Second fix.** If the zeros begin at a header and the process restarts, the file is identical to one with a single long
interrupted write. So each block's digest is added to a `.digests` file once the block is durable. A restart treats a listed block
that is missing as damage, and continues from the last listed digest, so the gap stays visible. That also covers a cut file.

The list is not fsynced, which would double each request's wait. It is thus a lower bound: it cannot report a crash as damage, but
a power loss can remove its last entries. It costs 32 bytes and one buffered write per block.

`test_interrupted_write_that_reads_as_zeros_is_detached` had zeroed a durable block, which is damage. It now fails that block's
fsync first. The new test is `test_lost_durable_blocks_are_reported_after_restarts`.
