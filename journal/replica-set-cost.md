# What a replica set costs on separate machines

## The question

At 400M documents a set of three replicas cost about 2 ms of CPU per query, whatever it held ([where the time goes](where-the-time-goes.md)). On one 32-core machine the same
exchange costs 0.45 to 0.65 ms without its scan. One machine cannot show where the rest goes: it has no network device, no tunnel and no idle vCPU to wake.

1. Does a site of three 3-vCPU machines carry 3,000 queries/s, and with which tail?
2. How does a node's CPU divide into kernel, Python, scans and tunnels there?

Every site serves every query, so a site's cost does not depend on the number of sites. The smallest cluster that answers both has three sites, of 18M documents on six nodes,
4.7M and 1.2M: 20 machines with 67 vCPUs, and a driver. It cannot show the wait for the slowest of 40 sites, nor batches from 80 gateways.

**Prediction for 17d1d26e.** A set costs 1.1 ms per query at 1.2M documents and 1.9 ms at 9M, a third of it in the kernel. All sites carry 3,000 queries/s, and p99 is about 120 ms.

## First series

79cf30dc, seed 71, four rounds, both stall models, writes, round trips of 18 and 30 ms, no migration, and no check of scores or recall. The nodes were Zen 3, so without AVX-512. The hosts withheld 0.3 to 2 vCPUs.
It took 39 core-hours. Each row is one run. No response broke a promise.

| Queries/s | Seconds | p50 / p99, ms | Misses | Nodes' CPU ms per offered query: 18M (two sets), 4.7M, 1.2M | |
|---|---|---|---|---|---|
| 500 | 15 | 49 / 355 | 0.2% | 10.3, 3.6, 2.4 | Cold caches; a node may still have been indexing |
| 1,500 | 15 | 112 / - | 4.0% | 7.6, 2.4, 1.5 | |
| 1,000 | 20 | 64 / - | 1.6% | 7.8, 3.0, 1.9 | |
| 2,000 | 40 | 171 / - | 11% | 6.1, 2.3, 1.4 | Six machines profiled |
| 1,000 | 60 | 61 / 399 | 0.4% | 8.0, 3.3, 1.9 | |
| 1,000 | 40 | 64 / 633 | 1.0% | 8.3, 2.9, 1.8 | No pauses |
| 1,000 | 40 | 60 / - | 1.3% | 8.2, 3.1, 1.9 | No pauses; two nodes profiled |

**The prediction was wrong: the sites did not carry half of 3,000 queries/s, and the cost was not fixed.** At 2,000 queries/s, `perf` gave these ms per query and set, from one or two nodes of each site:

| Documents per node | Native scan | Kernel, in the node | Python | RocksDB and libc | Tunnel |
|---|---|---|---|---|---|
| 1.2M | 0.9 | 0.3 | 0.3 | 0.2 | 0.14 |
| 4.7M | 1.8 | 0.4 | 0.3 | 0.15 | 0.14 |
| 9M | 2.4 | 0.45 | 0.3 | 0.25 | 0.14 |

At 1,000 queries/s the nodes were 40% idle, and yet 17% to 20% of the searches took over 100 ms, in episodes in which the largest site queued for 120 to 220 ms.

| Guess | Test | Result |
|---|---|---|
| No huge pages on these machines | Random reads of 1 GiB | Wrong: files get them. A dependent read takes 210 ns, against 145 on the development machine. |
| The paused nodes | Two runs without pauses | Wrong: no better |
| Page faults in scans | Major faults of two nodes, for 15 s | Wrong: three in all. The disk reads are documents. |
| A few expensive queries | 2,400 queries, three at a time, on the idle cluster | **Right.** The median took 2 to 7 ms beyond the round trip. About 1% took 45 to 55 ms at 9M documents, although divided among threads, 25 ms at 4.7M and 12 ms at 1.2M. |

All of the slowest 14 had a rare or absent term and one frequent word, which this seed's model does not [omit](omitted-terms.md). The scan's benchmarks had used seeds whose models omit it.
Under load, such a query holds its batch, and hedges start it on the other replicas too. The gateway's batch interval followed the sites' queues, which larger batches lengthen, and then stayed at 100 ms on the idle cluster.

None of this needed separate machines, except the slower processors: another seed on one machine would have shown it.

## The second question: 40 sites with cheap scans

The slow queries can be fixed on one machine. The fan-out cannot be tested there: 40 sites overload it at a third of the target. So it is unknown whether the data path allows a p99 of 100 ms at 3,000 queries/s
even with cheap scans, when a search waits for the slowest of 40 sites, and each site gets the batches of 80 gateways.

That needs all 40 sites on their own machines, but not their documents. 40M documents, a tenth of the target, load in minutes and need only 40 sets of three machines. A 400M run would cost over 400 core-hours, and 287 are left.

**Prediction.** 1,000 queries/s have a p99 of 110 ms, and 3,000 one of 200 ms with under 1% misses. A set costs 1.5 ms per query. The last sites are the largest ones, and those on busy hosts.

**The prediction was too hopeful about the tail:** p99 was 269 ms at 1,000 queries/s, and 3,000 had 5.5% misses. A set cost 1.4 ms per query at 1,000 queries/s and 0.85 at 3,000.
[Where the time goes](where-the-time-goes.md#40m-documents-with-a5103a66) has the table.

## At 400M documents

The [run with c7f9f79d](the-400m-proof.md) had Zen 5 processors under all 174 nodes. These are the node processes' CPU times in one window of 15 s per rate, without a running migration, and without workers and tunnels. The fit is over the 26 sites with one set.

| Queries/s | Fit, ms per query and set | Mean at 2.4M, 4.3M and 8.3M documents per node | The 14 larger sites' sets, at 8.2M | Cores of all nodes | By the layout's formula |
|---|---|---|---|---|---|
| 300 | 1.54 + 0.33 √M | 2.07, 2.19, 2.50 | 2.13 | 38 | 43 |
| 1,000 | 0.86 + 0.32 √M | 1.36, 1.52, 1.79 | 1.64 | 94 | 144 |
| 2,000, after migrations | 0.52 + 0.33 √M | 1.05, 1.16, 1.46 | 1.34 | 151 | 287 |
| 3,000 | 0.41 + 0.32 √M | 0.89, 1.10, 1.32 | 1.26 | 210 | 431 |

**The square root held, but the layout's cost was twice too high.** The faster processors and that day's changes to the scan both have a part; we cannot separate them. The scan's term does not depend on the rate, and the fixed one shrinks as batches grow.

`benchmarks/layout.py` keeps its constants. The same pool had given us Zen 3 hours earlier, and even with this reserve, two small sites shed searches at 3,000 queries/s. The formula had given the small sites the fewest cores,
although their fixed cost is as high as anyone's. A next layout should move cores from the large sites to them, and take the gateways off their nodes' machines. That was not run.
