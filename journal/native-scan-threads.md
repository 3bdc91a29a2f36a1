# What an exchange costs a node, and the native scan threads

This continues [node-search-path.md](node-search-path.md). [search-path.md](search-path.md#scans) describes the result.

## Problem

At 400M documents, a set of three replicas needed about 2 ms of CPU per query, nearly whatever it held. The target allows 1.2.

## Where the time went

`python -m benchmarks.node_load --documents 500000 --stub-megabytes 0 --puts 10`: real scans of the driver's mix, two queries per exchange, 1% shard stalls, three nodes of two cores,
CPython 3.13, on a busy Sapphire Rapids virtual machine. Wrappers read the thread's CPU clock around about 45 functions, which adds about 2 µs per call.

| Commit eb1f7d0e at 2,100 exchanges/s | µs per exchange |
|---|---|
| Native scans | 870 |
| Receiving 1.7 messages: TLS, frames, dispatch | 95 |
| Wake-ups, the loop and its system calls | 84 |
| Sending 1.55 writes | 40 |
| Admission, plan, estimates and reply | 140 |
| The 35% of the scans that ran in Python threads: job, fan-out, timers and both hand-offs; identifiers | 125 |
| 0.25 audit blocks | 61 |
| 10 puts/s, heartbeats, leases and new plans | 17 |

That is 176 Python calls, and no function has more than 3%. Idle work and replication do not matter at this rate. Only the threads' share grows with the site: at 10M documents every scan needs one.

**We expected the scans to evict the interpreter's caches.** They do not matter: with a stub that reads 1 kB, an exchange cost 707 and 450 µs at 700 and 2,100/s, and with one that reads 1 MB, 740 and 436.
An idle vCPU loses its caches anyway. So the cost is per wake-up and per Python call.

## Each change by itself

Single runs on the busy machine, where equal runs differ by about 10%.

| Change | Before | After |
|---|---|---|
| Native threads, and no fan-out for a prompt scan: µs per exchange without the scan at 700/s; at 2,100/s | 894, 934; 540, 583 | 733; 455 |
| The same with every scan in a thread | 1,079; 665 | 821; 502 |
| Its context switches at 2,100/s; p99, ms | 7.4; 26 | 5.2; 15 |
| About ten fewer Python calls: one classification per batch, inlined transport steps | 503 | 513: **below the noise** |
| The replies and backup cancellations of one audit block share writes: writes per exchange | 1.64 | 1.29 |
| A busy node postpones a backup while its partner answers others: p99 at 85% of one core per node, ms | 98, 162 | 82, 74 |
| Reports of progress: replicas that ran a query of 40 ms at one of three sites | Mostly 3 | Mostly 1. In a pair of runs on an overloaded machine, the median was 2 and 1. |
| A probe turn of 4 ms: a cheap scan's wait behind 20 long ones of its user, simulated | 4 s | Under 0.4 s |

Not measured by themselves: a shortcut in the merge of plain hits, one timer fewer, and a reference cycle that every scan of a multi-set site's entry node left behind.

**Native threads.** A Python thread takes the GIL at least twice per scan, and a host that withholds its vCPU then stops the event loop too. The pool parses the arguments in the loop, runs each hybrid query as one step, and wakes the
loop through an eventfd. So a large batch spreads over idle threads without being sliced, and a cheap batch overtakes it between two queries. Self-clocked fair queueing by site needs one number per site.
Scans with identifiers or documents stay in Python threads: their key lookups may wait for the disk, and they are 4% of the exchanges.
The loop keeps the scans below 1 ms, since sending all to the pool cost 50 to 90 µs more.

**Reports of progress.** On three sites of up to 9M documents per node, 1% of the queries took 50 ms at the largest. The node did not hedge them, but the gateway did, twice, because the other sites had answered.
The node already reads the scan's CPU clock to decide on its own hedges, so it now sends an empty frame at each such check. A node that pauses in mid-scan is hedged 12 to 32 ms after its last report.
The limit of 50 ms had also applied to a whole batch, which then restarted in one thread. It now applies to each query.

**Fewer restarts on nodes with many cores.** A scan above 4 ms restarted in up to four Python threads, each of which repeats the vector search. Below 7 ms, that also took longer. The limit is now 12 ms, and a batch is never divided so.
We emulated a large node by dividing both limits by five, at 500,000 documents and eight cores per node. Scans then took 863 and 870 µs per exchange instead of 947 and 999, and 850 with no division at all; p99 was 11 to 14 ms either way.
A query of 45 ms should now take about 31 instead of 23. Neither was measured at full size.

**The probe turn** has a price. In `python -m benchmarks.scan_overload` at five times the capacity, one user with half 2 ms and half 198 ms scans gets 29% of them answered instead of 20%,
but only 0.74 of the thread's time is goodput instead of 0.93. The other eleven cases changed by -0.02 to +0.05. Letting the overtaking scans lower the user's estimate gave 0.67.

## Result

`--seed 11 --rates 1500 --duration 3`, CPython 3.11, three alternated runs on the busy machine. Four in seven requests now have a backup, as gateways send them; the earlier figures had two in seven.

| µs per exchange, without the scans | c6df0b5 | eb1f7d0e | Now |
|---|---|---|---|
| Stub, all scans in the loop | 894, 951, 900 | 551, 578, 553 | 573, 572, 562 |
| Real scans of 190,000 documents, most in the loop | | 592, 621, 645 | 591, 550, 591 |

**The required half of c6df0b5 is missed, at 0.62,** and a small site gains almost nothing. The audit record now lists the hits, which presumably took what the smaller changes saved.
Of the 570 µs, about 220 are for receiving 2.06 messages, half of which are backups and their cancellations, and about 110 for audit blocks.

The gain is at the sites whose scans need threads, and near their capacity. `--documents 1200000 --seed 11 --stub-megabytes 0 --puts 10 --load-processes 2 --duration 4`, on an idle AMD EPYC machine with
CPython 3.13, alternated. The scans took 1.2 to 1.5 ms per exchange in both builds.

| | Exchanges/s | eb1f7d0e | 8c44bc13 |
|---|---|---|---|
| µs per exchange, without the scans | 1,000 | 824, 908, 954 | 856, 726, 749 |
| | 2,100 | 583, 663, 670 | 602, 558, 542 |
| | 3,000 | 459, 512, 518 | 455, 459, 414 |
| p50, ms | 1,000 | 4.7, 4.7, 5.0 | 6.1, 5.6, 5.7 |
| p99, ms | 1,000 | 15, 16, 18 | 20, 17, 17 |
| | 2,100 | 42, 53, 71 | 44, 44, 40 |
| | 3,000 | 351, 401, 413 | 96, 101, 56 |
| Refused or late, % | 3,000 | 4, 5, 5 | 0 |

The medians of the fixed cost fell by 11% to 18%, but the first pair shows no gain. At a low rate, replies are 1 ms later, presumably because the audit record now follows the scan.

## What did not pay

| Idea | Result |
|---|---|
| Read the sockets only every 2.5 or 5 ms | About 15% and 25% less CPU at 2,100/s, but p50 rose from 4 to 12 and 19 ms |
| A scheduler slice of 0.3 ms for the loop (`set_loop_time_slice`) | On the busy machine, noise. In the idle runs at 2,100/s, p99 was 38, 35 and 35 ms instead of 44, 44 and 40, at equal CPU time. It needs Linux 6.12 and a raw system call, and ran neither on separate machines nor through a migration, so it stays a variant. |
| Two threads for reads by row instead of 16 | No consistent difference at 200,000 documents on the busy machine. An idle one [showed it](scan-acceptance.md). |
| Ask each site for k=3 instead of 10, or 25 instead of 100 | 28% and 0% less scan time, before the second requests that exact results need |
| One probe for all identifiers of a batch | Estimated at 4 µs per exchange; not built |
| [Gather the sparse lists of a window](../benchmarks/alternatives/hybrid_kernel/gathered-windows.patch), to save mispredicted loop ends: a query has 1,470 pairs of list and window, of 14 postings each | 0.96 to 1.01 times as fast, at 4M documents with AVX2 |
| For an identifier with a frequent word, jump to a deep vector search, or plan with its measured postings | 0.96 to 1.14 times as fast. Three searches of 290,000 postings are two thirds of such a query, but a deeper one reranks as much as it saves. |

## Sites of several replica sets

A search touches one node per set: 2.02 scans per exchange on six nodes. There, at 1,500/s, the fan-out's own functions took about 210 µs per exchange and its two further messages about 150, while one set's scan took 640.
A flat fan-out as at the gateway might save 60 more. It was not built.

## Overload

With real scans and one core per node, the site answered 2,024 of 2,000 and of 3,000 exchanges/s, and 1,804 of 9,000: **89% at 4.5 times its capacity,** in one run. A profiled run at a load average of 80 gave 76%.

## The `machine` profile: missed

Forty sites and 2M documents after two rounds, on an idle 32-vCPU AMD EPYC machine, without a migration: commit 60d66fc0, one run of 8 s each.

| Variant | Queries/s | p50 / p99, ms | Misses | Nodes' CPU ms per offered query | Extra scans |
|---|---|---|---|---|---|
| Default | 500 | 46 / 363 | 0 | 42 | 10% |
| Default | 750 | 455 / - | 6% | 29 | 19% |
| Default | 1,000 | 956 / - | 27% | 22 | 19% |
| `prefer_first_node` | 750 | 394 / - | 8% | 30 | 24% |
| `prefer_first_node` | 1,000 | 1,109 / - | 21% | 23 | 16% |
| `wait_whole_interval set_batch_interval=0.025` | 1,000 | 779 / - | 25% | 23 | 24% |
| Both | 1,000 | 832 / - | 25% | 24 | 24% |

Goodput stays at 700 to 790 queries/s instead of collapsing, and the excess is mostly refused. Eight points of the extra scans replace stalled ones, which never run.
We had expected one node per site to save a third, as in release 0.1.0. Neither that nor larger batches help, so the remaining 0.75 ms per answered query and site is a cost per query. We take it for the hybrid scan, but did not profile it there.

## A put's time on the loop: missed

It is unchanged, at 0.8 of c6df0b5 instead of a third. [put-cost.md](put-cost.md) shows that only replication outside the loop can meet that. At an average site, puts are 1% of the nodes' CPU time.
