# A put that removed chunks timed out under a long lease

**Found by** a tester.

**Cause.** The gateway allowed for a barrier only in private puts, but only the shard knows whether a shared put removes chunks.

**Fix.** Every put may take two leases and 5 s. Adding the two leases to the usual timeout was tried first, and moved the documented 10 s of a single put to 15 s at the default lease.

**Test.** `test_put_that_may_remove_chunks_has_time_to_wait_out_a_lease` in `tests/gateway/test_writes.py`.
