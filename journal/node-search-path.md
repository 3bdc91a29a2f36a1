# The node's side of a search

[search-path.md](search-path.md#scans) describes the result, and [scan-scheduling.md](scan-scheduling.md) the threads under overload.

## Problem

Every query is one exchange with each of 40 sites. Without its scan, an exchange cost a node about ten times an empty TLS exchange in Python, with 10 to 13 context
switches. The durable audit record was the largest part: a task, two timers, a thread and about 23 system calls per block. Then came the node's
fan-out to itself and the hand-off to a scan thread. Hedges repeated 13 to 15% of the scans. At 400M documents, one query of a second was hedged until it occupied every replica.

## Method

`python -m benchmarks.node_load` sends real nodes the exchanges of 48 gateways: two queries each, 1% shard stalls, and a tied backup for two in seven.
A stub that reads 1 MB per query replaces the scan, and its measured CPU time is subtracted. The variants are in
[`search_variants.py`](../benchmarks/alternatives/search_variants.py).

Its first version opened its connections inside the measured window. With six nodes, 288 handshakes then delayed the load, and both builds showed a p99 of 500 ms. We
blamed hedges for that before we profiled it.

## Result

The measured code had a limit of 2 ms for scans in the loop, which these scans of 0.12 ms do not reach, and lacked the last change under [hedges](#hedges-by-progress).
It ran alternately with c6df0b5 on an otherwise idle 32-core AMD EPYC with CPython 3.11: three nodes of two cores, seed 11, windows of 6 s.

| | c6df0b5 | New | Target |
|---|---|---|---|
| CPU per exchange at 1,500/s, µs | 856, 799, 901 | 455, 465, 414 | Half: **missed,** 0.53 |
| At 4,500/s | 626, 605, 606 | 315, 296, 293 | Met, 0.49; the goal was a quarter |
| Context switches at 1,500/s; at 4,500/s | 13; 10 | 4.0; 1.8 | |
| p99.9 at 1,500/s, ms | 15, 17, 25 | 11, 12, 22 | |
| p99.9 at 4,500/s, ms | 67, 49, 50 | 10, 10, 12 | 40, goal 20: met |
| One core per node: answered of 10,000/s | 8,135, 7,713, 8,248 | 8,714, 9,248, 7,210 | |
| Answered of 45,000/s | 4,494, 6,457, 5,261 | 7,344, 5,774, 4,440 | 80% of that: **missed,** 84, 62 and 62% |
| Six nodes, uneven scans of about 1.2 ms per query and half, 1,000/s: p99, ms | 72, 108, 72 | 87, 86, 132 with the present limit of 1 ms; 191, 211, 130 with 2 ms | |

In the overload above, a request costs 0.3 ms with its scan, and its refusal about 30 µs: decryption, decoding, an audit record and the reply. 80% would need 14 µs.
[With costlier scans](scan-scheduling.md#in-a-running-site) refusals do not matter.

**The last row shows no gain, and is not conclusive.** Its stub ignored time limits, so a costly query held the loop, and its scans competed for memory bandwidth.
`--uneven` now does neither, but that run was not repeated on an idle machine. The limit stays at 1 ms, since 2 ms saved no measurable CPU.

## Each change by itself

Three nodes on one core each, 1,500 exchanges/s, CPython 3.11, in three alternated runs of 4 s. The machine was busy, and equal runs differ by 30%.

| Variant | CPU per exchange, µs | Context switches | p50, ms | Stub's time, µs |
|---|---|---|---|---|
| c6df0b5 | 812, 934, 834 | 9.8 | 4.5, 4.1, 3.6 | 119, 126, 107 |
| **All changes** | **479, 451, 618** | 4.0 | 3.8, 3.5, 4.1 | 97, 94, 117 |
| Every scan in a thread, with a fan-out | 599, 718, 755 | 8.2 | 3.7, 3.9, 4.2 | 94, 111, 112 |
| A block as soon as a record waits | 654, 566, 584 | 6.8 | 1.5, 1.2, 1.3 | 104, 102, 111 |
| A block every 10 ms instead of 5 | 539, 468, 486 | 2.7 | 6.9, 6.6, 6.5 | 115, 101, 101 |
| Backups that do not wait for the audit write | 479, 581, 615 | 3.9 | 3.7, 4.7, 4.2 | 114, 133, 131 |

The new audit writer alone, before the other changes, gave 817 µs against 944, in one run.

### Audit records

We expected preallocation or direct I/O to make a durable block cheap. They do not, on ext4 without a journal on a virtual disk:

| One thread, a block of 500 bytes every 5 ms, two runs | CPU per block, µs | Context switches |
|---|---|---|
| Only the sleep | 77, 73 | 1.0 |
| Append and `fdatasync` | 338, 384 | 3.9 |
| Overwrite a preallocated file | 318, 351 | 3.9 |
| The same with `O_DIRECT` | 351, 384 | 3.9 |

So the file format stays, and only fewer blocks help. A journalling file system may differ; none was measured. The old rule paused only after a block with several records, so at 500 requests/s most blocks held
one. Now every block of a search starts a pause, which the writer thread keeps by itself. A waiting reply is a tuple in a list, and one timer covers all timeouts.

The interval is a trade-off. A query waits for the slowest of 40 sites, so it pays nearly the whole interval. 10 ms saves too little for that. No pause saves 2.5 ms per site, but costs about 100 µs,
and two of its three runs had a p99 of 65 and 96 ms from stalls of the shared disk. Asynchronous I/O and a native writer were not built: they would bypass the tests' injected `fdatasync` faults, and two thirds of a block's cost are in the kernel.

**Backups had started needlessly.** The first node cancels a backup with its reply, and that waited up to 6 ms for its audit block, while the backup waited only for a hedge delay.
The stub's time above shows the repeated scans: about a fifth more.

### Scans in the event loop

[The previous design](search-path.md) kept all scans in threads, because one phrase search in the loop had stopped a site. Now the native scan has a time limit, so a wrong estimate costs at most 2 ms and a restart.
The estimates are learned per order of magnitude of k and of the terms' size, since the index's calibration covers only the vector search.

The direct path is not a second implementation. Every scan still starts in `LocalSearcher.start_search`, which may now answer before it returns, and the router creates its fan-out only if it has not.
A site with two shard groups always has a fan-out. That was 8% of its event loops' time in a profile, so we did not flatten it: its cost is three wake-ups instead of one.

### Hedges by progress

Queries of one class differ a lot: on 10M case notes, the median hybrid scan took 1.2 ms and the 99th percentile 38. A delay from the typical time therefore hedges exactly the costly scans, which a replica cannot finish sooner.

| Option | Verdict |
|---|---|
| Scale the delay by the expected time of the query's class | The first version. It misses the variation within a class. |
| Peers and sites report their progress | Not built: it needs a new frame, and a timer at every peer. The gateway compares a site with the batch's other sites instead. |
| Give duplicates a time limit | Not built: a costly search whose first node is cut off would fail |
| **Read the scan thread's CPU clock** | Chosen. A scan that is stalled, paged out or without a core uses no CPU time, and is hedged. One that gets half a core is never hedged. |

The own scan also stands for the peer's: the logarithms of one query's times on two halves of the shards had a correlation of 0.83 to 0.98 on three corpora. Once the own scan has run for 3 ms, the node also cancels its backup.

**That rule alone made overload worse.** With real scans at capacity, 40% of them were hedges: a scan in a queue, or on a shared core, also has no CPU time.
Now the wait behind other scans counts like CPU time, and a submitted scan is never hedged sooner than the typical time allows. Only one that has not reached a queue is hedged after 1 ms.
Three nodes of one core, uneven scans of about 13 ms per exchange, one run each on a busy machine:

| | c6df0b5 | CPU time alone | Also the queue |
|---|---|---|---|
| Scan time per exchange at 80/s, ms | 16.9 | 18.3 | 15.9 |
| p99 at 80/s, ms | 195 | 96 | 156 |
| p50 at 140/s, ms | 120 | 46 | 49 |
| Answered of 220/s; of 440/s | 198; 217 | 183; 185 | 185; 238 |

The price is the second row: a scan behind a costly one is no longer moved to an idle peer.

A scan that exceeds its limit restarts in the long threads, so costly queries cannot hold the short ones. If several are idle, they divide its shards.
Measured in one thread, on 600 queries:

| Mean, ms | Whole | The slower of two halves | Both halves |
|---|---|---|---|
| 10M passages, long queries | 12.3 | 7.8 | 14.7 |
| 10M passages, the slowest 3% | 20.2 | 11.7 | 22.2 |
| 10M case notes, the slowest 3% | 35.5 | 25.3 | 44.0 |
| 3M synthetic documents, short queries | 0.48 | 0.39 | 0.71 |

## Distance to the floor

An empty exchange costs 115 µs in Python on a quiet machine, nearly all for the wake-up, the socket and TLS. The measured 455 µs are four times that. The shares below come from
sampling profiles on the busy machine:

| Part | µs, about | Why it stays |
|---|---|---|
| Transport of 1.75 messages: the request, 0.29 backups, their cancellations, and 0.08 hedges with their replies | 185 | Each is a wake-up with cold caches. C would save 30 to 70. |
| 0.37 audit blocks | 140 | The kernel's cost of `fdatasync`, and the interval's latency |
| Policy, leases, plan, estimates and the reply | 130 | About 100 Python calls, none above 2% of the time |

With this design's messages and blocks, the floor is about 300 µs. A quarter of the old cost needs fewer wake-ups. Two ways remain: reading requests only when a block starts, which gives up
the overlap with long scans, or a longer interval for callers that are near enough to have slack.

## Open

- A site of 30M documents missed its rate with half of its cores idle, before the change for queued scans. Reads of documents from disk may have held its scan threads, and now have their own. That cause is not proven, and the run was not repeated.
- At 400M documents, an earlier commit of this work needed about 2 ms per query and replica set, nearly whatever its size. Those virtual machines spent 40% of their busy time in the kernel.
- Two fault runs (`--seed 34` and `35`, each with `--duration 240 --sites 3 --nodes-per-site 4 --shards 4 --documents 2000 --writers 2 --slow-disks`) on four cores of a busy machine broke no guarantee,
  but **both failed the check of deadlines**: 73 of 120 and 59 of 261 waiting searches were late. Nearly all belonged to one burst at one gateway, whose traces in the first run showed queueing delays of 3 to 5 ms at the nodes.
- A third run, of the final code with `--seed 36 --duration 200`, met the deadlines (2 late) but **failed the policy check** 8 times. During a partition, a bank refused a member that it had just unblocked.
  By the history and the code, a cut-off node still had the earlier policy: `may_be_outdated`, which this work did not change, checks no lease. A refusal by policy should first confirm its revision
  with a replica of shard 0, as an admitted search does. It now does (journal/site-policy.md).
