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

**Open.** If the zeros begin at or within a header and the process restarts, the file is identical to one with a single long
interrupted write. Telling them apart needs a second durable record of the end, such as a stored `--head`. `verify` counts a
crash.
