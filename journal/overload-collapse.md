# Why the `machine` profile collapsed at 1,200 queries/s

## Problem

With the native index, 600 queries/s ran without misses, but at 1,000 to 1,200 most runs answered almost nothing:
up to 113% extra site requests, 21 cores busy in nodes, and no recovery within the run. All runs here were 10 to
15 s long, without migration, with both stall models, on a machine that other jobs also loaded.

## Wrong guesses

- **The scan.** It was 30 to 58% of node time, and the same share in healthy and collapsed runs.
- **One site without an index.** Every site had its segments; the slow sites changed from run to run.
- **The driver.** It was one cause: a single load process lagged by 150 to 700 ms at 1,000 queries/s. With six,
  the lag fell to 4 ms and the collapse stayed.

## Causes, in the order found

| Cause | Evidence | Fix |
|---|---|---|
| Inline searches earned no hedge tokens | Read in the code: 0.8% earned against 1% needed | They are credited to every shard's route |
| Reference cycles in the fan-out state, and a collector threshold raised to 10,000 | `gc_collect_main` was 11% of node time; one collection took about 400 ms | Cycles are broken on completion; default thresholds |
| A backlogged node scanned requests whose cancellation it had already received | Hedged requests ran on all three nodes | All frames of a read are parsed before any runs |
| A clearing backlog looks like a frozen clock, so leases were dropped; every search then failed over to two peers in the same state | 72% of one node's samples in the failover handler | Searches wait up to 250 ms for the lease instead (`node/lease_queue.py`) |

After the first three fixes, 1,200 queries/s still collapsed. After the fourth, no run did: at 1,800 queries/s
3.5% of the queries were shed and the rest answered. We did not undo the first three to measure each alone.

## Tail spikes that remained

At 800 queries/s, 1.2% of the queries took over 100 ms, most in bursts of 200 ms that hit all gateways at once.
Two of a site's three nodes are paused together 1.2% of the time, summed over 40 sites. The third should answer,
but it had heard nothing from that gateway for 50 s, so the request made it drop its leases, and no peer was awake
to renew them. That explanation fits the pattern; we did not trace a single case. Gateways now ping idle entry nodes
every 15 s. In the next run, at 1,100 queries/s, 0.34% took over 100 ms, and no burst hit more than 8 gateways.

Each gateway's first full collection took 40 to 200 ms. Servers now collect and freeze their heap after 3 s.

Under overload a backlogged node got only 0.45 cores and so never asked gateways to spread its load. Its reported
utilization now includes the time it waits for a core.
