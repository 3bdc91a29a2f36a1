# Searches and writes were answered before their audit record was durable

**Found by** a tester, and [left open](audit-records-lost-in-crash.md) after [unbounded waits had caused outages](slow-audit-disk-fails-searches.md).

**Symptom.** A crash lost the records of searches and puts that were answered while a sync took over 50 ms, and of searches that were answered at their deadline.

**Cause.** The wait for a record ended after 100 ms, or was skipped, and the answer was then sent anyway.

**Fix.** A wait that ends now ends in a failure that another process can repair. The unbounded waits lacked exactly that:

| Outage of the unbounded waits | Now |
|---|---|
| One node's disk hangs, and only the hedge budget rescues searches | The node reports `incomplete` after half of the remaining time, which fails over outside that budget |
| One gateway's disk takes 4 s, and its writes succeed slowly, so clients stay | A write gets 503 after 3 s, before it starts, and the SDK changes gateways |
| A fan-out ends at the deadline, and the wait overruns it | The wait ends at the deadline. The fan-out ends earlier by twice the shorter of the last two syncs. |
| All disks of a bank take 1.1 s | Unchanged: that bank is missing from searches with the default timeout |

A final error, such as 404, is an answer too, and becomes a 503 without its record. A write that has taken effect is still reported, since its `write_attempt` is durable.

**Rejected.** Refusing at once while a node's disk is slow: the gateway learns from late replies to avoid a node, and would keep sending a third of its searches there.
Counting a [peer's copy](../audit-copies.md) as durable: blocks are hashed and sent after their sync, and a peer would need a second chain for unsynced ones.

**Found while testing.** A lagging event loop runs an expired timer before it reads the result of a finished write, which would turn an overload into 503s. A wait therefore yields two more turns.
A tester then found that the owner's node waited for no record of an access request or of its refusal. It does now, and a gateway waits for that of an erasure's receipt.

The status test failed now and then, because it took the report of an earlier test's stall for its own. It now starts from a healthy site.

**Cost.** Availability on slow disks, as above. On a healthy disk the waits are those of before; [the measurements](../audit-copies.md#measurements) have both.

**Test.** `tests/audit/test_slow_disk.py`. The fault check no longer accepts a lost record of a search or a write attempt, nor one that was answered faster than its disk syncs.
