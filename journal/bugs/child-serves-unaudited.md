# A gateway's children served without an audit log while the parent was paused

**Found by.** An independent test of privacy, access and audit.

**Symptom.** The parent was paused for 60 s and then killed. All 206 reads after the documented 30 s returned text, and none had a
record.

**Cause.** A child learned of failures only from the parent's messages, and never checked their age.

**Fix.** After 5 s without a message, a child treats the log as unwritable. Revocations and blocks still work there: their calls
to the parent now have timeouts, as has the one behind status.

**Rejected.** Comparing clock readings: after a pause of the whole gateway, the children would refuse requests until the parent's
next message. The age is counted in the child's own timer ticks.

**Cost.** A parent whose event loop stalls for 5 s makes its children answer 503. Killing a paused parent still loses the records
of up to 5 s.

**Test.** `test_children_refuse_all_but_revocations_while_the_parent_is_paused` in `tests/gateway/test_processes.py`.
