# A joining bank's documents gave no events

**Found by** two testers, by reading, and confirmed by a test.

**Cause.** A bank's first answer to a watch counts everything saved before the watch's creation as an old match. For a bank that joined later, nobody had ever been able to find those documents.

**Fix.** A watch stores a digest of each member's name at its creation. All matches of any other bank are new.

The members are those of the rollout record, which searches use. A first version took the consortium file, which lists a joining bank hours earlier, and a tester found that.

**Rejected.** Storing the names: 50,000 watches would hold two million strings. A start time of 0 for that bank: its restored rows have no time, and would stay old.

**Cost.** 4 bytes per member and watch, from feature level 2 on. A broad watch gets an event for each of the new bank's matches, as when a share filter is widened.

**Still open.** A watch from before the finalisation has no digests, and behaves as before.

**Test.** `tests/watches/test_joining_bank.py`.
