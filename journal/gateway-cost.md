# The gateway's cost per search

This continues [exchange-cost.md](exchange-cost.md). The gain of shard groups was not measured by itself.

## Reading HTTP requests together

### Problem

Once replies were read in one wake-up, HTTP remained, at about 0.9 ms of a gateway's CPU time per request on the `machine`
profile. A gateway woke with cold caches for each search, and the search then waited for the batch window anyway.

### Options

| Option | Verdict |
|---|---|
| Read each request as it arrives | One cold wake-up per search |
| Delay the reads of the event loop's TLS transport | It cannot be read on demand |
| **Run TLS on memory buffers, and read the waiting connections together at the end of the window** | Chosen |

The gateway cannot see a request before reading it, so it predicts: a connection whose last request was an ordinary search
is delayed, while queries overlap. Its batch leaves at once, because the window has been spent in the socket. A window
that an undelayed connection opened reads the delayed ones 2 ms before its end. The kernel's receive timestamp keeps
`took_ms` and `timeout_ms` counted from the arrival.

The delay was switched off and on three times in the running gateways of the `machine` profile, at 2,600 queries/s for 14 s each:

| Delayed reads | Gateway CPU ms per query | p50, ms | p99, ms |
|---|---|---|---|
| Off | 2.41, 2.37, 2.34 | 57.2, 57.7, 58.0 | 90, 87, 85 |
| On | 2.08, 2.01, 2.00 | 57.9, 57.8, 58.1 | 83, 87, 85 |

### Costs

- Any other request that follows a search on the same connection waits up to one window, at most 54 ms. A large body waits
  once, because an incomplete request returns its connection to prompt reading.
- A delayed connection holds a second file descriptor. At the limit of open files it does without the delay.
- `web/connection.py` is 260 lines of TLS transport that the event loop used to provide, and `sendfile` is off.

## Shard groups

### Problem

With six nodes in two groups of four shards, a search went from the gateway to an entry node and on to a peer of the other
group. Gateways also rotated evenly over nodes that differed in speed: in one run the fastest node of a group took 475 of the
forwarded scans a second, and the slowest 137 ([site-profile.md](site-profile.md)).

### Choice

The gateway asks one node of each group of its own site and merges the replies, so every search has one hop. It prefers
nodes that have recently answered sooner and have fewer open requests. Hedges move from the nodes to the gateway, which
has twice the usual budget for them, since they must also hide the stalls of single shards. Such a hedge repeats all of a
group's shards, where a node's hedge repeated one.

Other sites still use an entry node: a request per group would multiply their exchanges, which are the main cost of a large
consortium. The entry nodes also remain for exact searches, for overlapping placements, and as the fallback.

No run compares the two routes. At first a gateway [abandoned the groups](catching-up.md#a-defect-that-followed) after a
disconnection.
