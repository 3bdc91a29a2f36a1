# The cutover's second, and a node's first search

[Burst cost](burst-cost.md) left two spikes unexplained on the `machine` profile: a p99 of up to 222 ms in the 10 s around a cutover at 3,000 queries/s,
and of 131 ms with pauses shortly after a restart. All runs here used tuning seed 1 and CPython 3.13. "Slow" means over 100 ms.

## A node's first search

A timer signal dumped the stack of every event loop that had not turned for 70 ms. After a restart, nearly all long stalls were in the native search, with
70 to 140 ms of CPU time each. Its workspace is 19 MB, of which a search touches about one: the start of 32 candidate queues of 512 KB. The launcher's
huge-page heap made each such touch allocate 2 MB, which the hypervisor had to supply first.

The workspace is now mapped without huge pages. One site was then still slow for a whole pause: its followers got their first request from most gateways as a
hedge, had no reference for those clocks, and dropped their leases, which they could not renew without the paused leader. Gateways already pinged
all entry nodes for that reason, but took 15 s to reach them. Now a node is pinged within a second of each connection.

20 s at 2,400 queries/s with pauses, a few seconds after a restart, one run each, with the warm-up:

| State | p99, ms | Slow | Refused |
|---|---|---|---|
| Before | 528 | about 3,500 | 651 |
| Workspace in small pages | 85 | about 400 | 0 |
| And early pings | 73 | none in any second above 5 | 0 |

The first two runs carried the stack dumps. The heap under load fell from 25 GB to 20 after a restart, and from 37 GB to 33 after a bulk load, on different seeds.
By our estimate, small pages add about 160 TLB misses to a scan of 2 ms. We did not measure that alone.

## The cutover

Rollbacks under load give a cutover every 17 s. The floor is known: each gateway's next batch is refused and repeated, so 54 ms of queries, 0.5% of the
10 s, take one more fan-out of about 25 ms. Few of those should exceed 100 ms. In fact about 160 did.

A profile of the 450 ms around one cutover showed about 1.1 extra core-seconds outside the workers. About a fifth was at the entry nodes, which repeat the scans. Most of the rest was cleanup, all
at the same moment: each gateway synced its record, unmapped a model and deleted its file, and the first nine sites closed an index, unmapped it and committed the
record to seven more shards. The machine was saturated for 100 ms, just when the repeated batches needed it.

We expected the larger gain from sparing the repetition, and built that first. A gateway held a call open at each node of its site, and the node answered it with an
activation record before committing that.

Slow queries within 0.7 s of each cutover. The variants alternated on one running cluster. An asterisk marks a cutover that met a burst of the workload.

| Variant | 3,300 queries/s, first run | 3,300, second run | 3,900 |
|---|---|---|---|
| Before | 142, 152, 131 | 106, 171, 243 | |
| Early notice alone | 290, 1,063\*, 455\* | | |
| **Cleanup a second later, alone** | | 12, 35, 11 | 494\*, 61, 39, 260, 99\* |
| Both | | 26, 1, 0 | 18, 47, 81, 405\*, 15 |
| Both, the notice 20 ms later | | 163\*, 421\* | |

The notice alone was harmful: the first response under the new version came 110 to 190 ms after the activation instead of 58. We think that 52 gateways' syncs and
deletions delayed the sites' commits, while the waiting gateways sent probes. With the cleanup postponed, it halves a count that is already far below the 1% that a p99 allows.
It also needs a second way to learn a record, and makes searches wait for a retirement that a failed replica can delay. We removed it.

A review found that the first delay also held up a late node or gateway that had not loaded the new version yet. Now only a process that can serve waits, and it stops
waiting when it no longer can.

What remains is the repetition itself, and the cost of a burst, which [burst-cost.md](burst-cost.md) covers. One 100 ms slot in twenty is a burst, so some cutovers meet one.

## Also tried

Building hit tuples by hand instead of with `Py_BuildValue` took 56 us against 50 for one block of 130 hits, and 436 against 493 for forty. That is noise, so the library call is back.

## Reported runs

With seed 6 at 86cc78b, the five valid runs had 72 to 94 ms around the cutover, and the run with pauses after a restart had a p99 of 74 ms. [stolen-time.md](stolen-time.md#the-machine-profile) lists them all.
The commit before was not alternated with this one, so the rise of the main number from 4,000 to 4,500 says little: that rate had missed the limit by 1 ms, and now meets it by 2.
