# A gateway that could not reach a leader failed its writes

**Found by** a review of the released code, and reproduced by an independent test.

**Symptom.** With the link from the gateway to one of two leaders cut, 23 of 60 puts got 503, and status was healthy.

**Cause.** The followers only named the leader, and nothing carried the request there.

**Fix.** When a follower names a leader that is unreachable, or that has answered no ping for 2 s, the caller sends the request through that
follower. This is in the transport, so it covers every method, and coordinators too. Both nodes authorise the original caller, whose
deadline and cancellation apply. Calls of other sites are never forwarded. Status names the nodes that the gateway cannot reach.

**Rejected.** Moving the leader: two gateways can disagree, and the preferred replica would take the shard back. A flag in each request:
every handler would need it. Forwarding whenever a reply is late: a busy leader would embed each batch twice.

**Result.** 60 of 60 puts, and status names the link.

**Cost.** Three methods in protocol 3. A forwarded call takes one more hop. Status takes 2 s longer while a link is cut. A node can make a
call to its peers in the name of its gateway or a coordinator; it could already replicate any entry to them.

**Test.** `tests/transport/test_forwarding.py`.
