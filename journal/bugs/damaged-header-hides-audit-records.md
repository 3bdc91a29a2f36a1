# A damaged block header hid the rest of an audit file

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** After one 512-byte sector was zeroed, an export reported the damage but returned none of ten later records.

**Cause.** Reading ended where the block boundaries were lost, while the process kept appending to that file.

**Fix.** Reading continues at the first header that starts a run of valid blocks up to the exact end of the file.

**Rejected.** Continuing at any block whose digest verifies. Payloads hold other members' bytes, which can imitate a block. An
imitation is followed by the rest of its enclosing block, so its run does not reach the end of the file.

**Cost.** Each page of a query over such a file hashes the part after the damage; not measured.

**Test.** `test_blocks_after_a_damaged_header_are_returned` and the next test in `tests/audit/test_damage_and_paging.py`.

**Second fix.** That rule left the blocks between two damaged ones unread. Reading now also continues at a block whose digest is
in the file's [list of durable digests](zeroed-audit-tail.md), to which no other member can add. Files of earlier releases
have no list. There such a run has lost both its links, and can equal an imitation byte for byte, so it stays unread and reported.
