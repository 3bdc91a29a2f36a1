# A receipt outlived a copy of an unerased database

**Found by** an independent test of the operator's tools. A node finished its pass, fell behind, and installed the snapshot of a peer
whose pass was still running. The receipt named both, and the copy held the deleted text.

**Cause.** A node answered an erasure's id from its cache, and started no pass after a snapshot.

**Fix.** A node's receipt holds only while its marks cover its databases and no copy is in transit. A replaced database starts a
pass at once, which also keeps the deadline of scheduled erasures. That left a race: the nodes answer at different times, so a
copy can pass between two answers. The gateway therefore asks until it gets the same receipts twice.

**Cost.** One more round trip per receipt, and one compaction after each snapshot at a node that has erased before.

**Test:** `test_node_that_copies_an_unerased_database_after_its_pass_erases_again` in `tests/erasure/test_obstacles.py`.
