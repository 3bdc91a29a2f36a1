# The removal of a running audit file read as a digest mismatch

**Found by** an independent tester, who deleted a running gateway's newest file.

**Symptom.** `audit verify` said "the block at offset=0 does not match its digest", which suggests tampering and not a lost file.

**Cause.** The writer recreated the file empty, to mark the loss, and then wrote at its former end. That filled the lost part with zeros.
A truncation had the same effect.

**Fix.** The writer starts a new file if its file is shorter than what it has written. The blocks are then reported as missing.

**Cost.** One `stat` per block.

**Test.** `test_loss_of_the_running_file_is_reported_as_missing_blocks` in `tests/audit/test_damage_and_paging.py`.
