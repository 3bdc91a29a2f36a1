# The audit log confused damage with interrupted writes

**Found by.** Independent tests of access and audit, and of the code's assumptions about its libraries.

**Symptom.** Zeros at the end of a file, as after a power loss, made all later records unreadable. One changed bit in a size field
hid all later records while `audit verify` passed, as it did without a file's first blocks. On a full disk, a start failed and
destroyed the bytes of the interrupted write.

**Cause.** Only a block's size field decided between the two cases. Reading ended at the first error. A file's name was not
compared with its first block. The log was truncated before the copy of its tail was written, and in the constructor.

**Fix.** An invalid block counts as an interrupted write only if no later header follows it, and it is either short or
zero-filled. A block that verifies with a corrected size is damage. Queries continue after a damaged block, or with the next file
if the boundaries are lost, and name the log in `problems`. The tail is copied durably first, as part of the first write, so a
full disk is an ordinary write failure.

**Rejected.** Resuming at the next valid block after a damaged size field: other members' bytes are stored unread in payloads, and
could pose as a block. A checksum in the header would need a second format and would not help existing files.

**Cost.** None in speed or format. After a damaged size field, the rest of that file stays unread, and every query says so. Zeros
inside only the last block cannot be told from a crash, except by `--head`.

**Test.** The first five tests of `tests/audit/test_damage_and_paging.py`.
