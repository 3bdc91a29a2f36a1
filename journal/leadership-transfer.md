# Moving shard leadership

## Problem

A leader embeds its shard's writes, and leadership never returned to a restarted node. Right after one rolling
restart, the 8 shards of a three-node site were led 8/0/0 instead of 3/3/2. A stopping leader also cost an election.

## Options

**The preferred replica campaigns unasked.** No new message, but under writes its log is usually an entry behind, so
it would depose the leader and then lose. Not built.

**The leader hands over to the preferred replica by itself.** The log cannot know whether that node has loaded the
encoder, or is about to stop. Not built.

**The node asks, and the leader transfers (chosen).** The preferred replica asks after ten consecutive one-second
checks. The leader refuses proposals, waits until the successor holds the whole log and every proposal and barrier is
answered, and tells it to campaign without a pre-vote. A stopping node starts the same transfer itself. A follower
whose disk made no progress within the election timeout is never chosen, since the transfer would block writes for
nothing.

Safety needs no new argument: the votes are ordinary ones, read leases do not depend on who leads, and a replica
with a borrowed position neither asks nor campaigns.

## Figures

One site, 8 shards, 3 nodes, one client writing about 35 documents a second, while each node was restarted in turn.
One run each, on a 32-core machine that was shared and had a load average above 30.

| Stop by | Time to exit | Slowest put | Slowest delete | Leaders afterwards | Back at 3/3/2 after |
|---|---|---|---|---|---|
| SIGTERM, with handover | 0.13 to 0.21 s | 23 ms | 1.1 s | 8/0/0 | 8.3 s |
| SIGKILL | 0.08 s | 166 ms | 0.8 s | 5/3/0 | 8.4 s |

The slowest put during rebalancing took 31 ms. The handover does not help deletes: they wait for the stopped replica
to return or for its lease to expire, whoever leads. The gain in write throughput from spread leaders was not measured.

The simulator now also draws transfers as a fault, half of them with another fault within 3 ms. Seeds 0 to 19,999
passed, with 24,224 campaign requests among 118,767 elections.
