# New documents got the vectors of lost ones

**Found by** an independent test of versions and indexes.

**How it showed.** After an accepted loss, or the loss of one shard's log and database, 54 and 72 of 180 exact searches missed a new document.

**Cause.** The shard assigned rows again, and a row keeps its vector. Only a shard's sole replica discarded newer vectors at its start. Segments, term indexes, the retired index and copies from peers had the same fault.

**Fix.** A replica without an entry of its generation discards all that it derived from rows beyond its database. A running replica that enters a generation restarts its process before it votes, and so takes the same path. Requests for vectors, features and segments carry the shard's generation.

**Options.** Discarding at every start would rebuild segments after each crash. Discarding only at a visibly damaged replica misses a follower that applied entries before its own fsync. Truncating open, mapped indexes would have been a second implementation.

**Cost.** One restart of the surviving nodes after a loss. A replica whose log is empty copies its vectors again.

**Test.** `test_damaged_peer_blocks_a_replacement_and_keeps_no_index_of_lost_rows` in `tests/backup/test_generations.py`.
