# The catch-up test assumed that the logs were compacted

**Found by** one failure of `tests/process/test_catching_up.py` on a busy machine: the problem "is waiting" never appeared.

**Cause**, from reading the code; the failure was not reproduced. A checkpoint compacts only up to the previous one, and the next starts after
further entries. With slow flushes, no compaction precedes the wipe, and the leader then keeps its log for the emptied follower. That node replays
puts with their vectors, so it needs no backfill. The system was right.

**Fix.** The test writes until its documents have left every log, and wipes the node only then. Its assertions and limits are unchanged.
