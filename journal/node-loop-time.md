# A node's loop time per exchange, and a second event loop

This continues [loop-scan-limit.md](loop-scan-limit.md).

## Problem

With [400M documents](the-400m-proof.md), a site gets 2,000 exchanges/s, and two nodes of some replica set are paused together 1.7% of the time. So one node must carry its whole site, also in a burst of twice the rate.
We aimed at half the loop time per exchange. **That was missed: it fell by about 15%.** But the loop turned out not to be that node's limit, once scans had left it.

## Method

`python -m benchmarks.node_load --documents 150000 --stub-megabytes 0 --focused 1 --puts 10` sends all first requests to one node, with real scans of two queries on average and 1% shard stalls.
The machine was an Emerald Rapids virtual machine with CPython 3.13, at a load average of 15 to 43 from other work. The whole benchmark had four cores. Equal runs differ by 10% in CPU time, and by a factor of two in p99.
A signal on the loop thread's CPU clock recorded the Python stack every 0.5 ms, so each function's time includes its C calls and system calls.

**The cost falls with the rate,** because a wake-up has cold caches and serves more messages: about 500 µs per exchange at 300/s, 220 at 2,000/s and 125 at 4,000/s. So a mean utilization says little about a loop's capacity.

## Where the loop's time went

c35c0dfc with 450,000 documents at 2,000 exchanges/s, of which 2.5% came from the own gateway:

| Part | µs per exchange | Needed with these messages |
|---|---|---|
| Wake-ups, reads and timers | 32 | Yes |
| Decrypting, framing and decoding | 44 | Yes |
| Encrypting and sending | 37 | Yes |
| Handing the scan to a thread, and taking its hits | 22 | About 12 |
| The audit record, and the reply | 32 | Mostly |
| Policy, plan, estimates, routing and timer | 65 | Python calls, none above 2% |
| Scans in the loop | 4; 35 to 70 at 150,000 documents | No |
| Puts, leases, hedges and reads of documents | 29 | |

The first three rows and the hand-off are a floor of about 125 µs at this rate, which is already half of the 265. Halving would need the rest to be free. The interpreter had 58% of the time, and the kernel 21%.

## Changes

| Change | Gain by itself |
|---|---|
| **Scans leave a busy loop.** The budget gave them half of the loop's time, on top of its other work. It is now charged with all of the thread's CPU time. | At 2,000/s: 258, 266, 268 µs became 242, 235, 242, and the median 7.3, 5.9, 5.8 ms became 4.9, 5.3, 5.7. Equal at 300/s. At 3,000/s, the median was 38 ms with the old budget and 10 without any scan in the loop, in one run each. |
| The budget's share fell from a half to a quarter, because scans made a loop look loaded enough to lengthen the gateways' batch interval | Not measured alone |
| **A shorter path.** A search chooses its stage once. Searches without a fan-out share a timer, and get no fan-out while their scan is only queued or uncollected. Scans in Python threads start without one too. | At 1,800/s with every scan in a thread: 255, 252, 254 µs became 222, 222, 258, and the median 6.0, 12.8, 8.8 ms became 4.3, 8.0, 6.5. An earlier pair at 2,500/s had 188 and 199 µs, the first nearer to saturation. |
| **A plan's postings are parsed once,** not for each scan | The submission took 14.0 and 14.3 µs instead of 21.1 and 20.0. Full nodes have more term segments, but were not measured. |

Together, on three cores with `--own-share 0.025`, in three alternated runs of 2.5 s. The peers and the load process shared the fourth core, so they also limit the last rows.

| | 0.2.0 | c35c0dfc | With these changes | Also the new transport and audit writer |
|---|---|---|---|---|
| Loop time at 300/s, µs | 455, 509, 504 | 483, 584, 531 | 490, 553, 512 | 529, 522, 553 |
| At 2,000/s | 282, 291, 252 | 292, 256, 247 | 211, 237, 224 | 243, 221, 223 |
| p50 at 2,000/s, ms | 6.2, 6.6, 10.2 | 8.3, 11.5, 14.8 | 6.3, 9.8, 8.3 | 6.2, 4.9, 8.3 |
| p99 | 24, 21, 52 | 37, 40, 81 | 25, 68, 26 | 25, 26, 37 |
| Answered of 3,558/s | 2,744, 2,486, 2,805 | 2,863, 2,730, 2,673 | 3,352, 3,266, 2,906 | 3,431, 3,367, 3,455 |
| Their p50, ms | 144, 155, 157 | 134, 172, 711 | 34, 159, 254 | 34, 29, 43 |

We had expected [the fixes after 0.2.0](cost-of-the-first-fixes.md) to have made an exchange dearer for the loop. These runs show no such difference.

The cost: a scan in a thread needs two more wake-ups than one in the loop. Nodes whose loop is over a quarter busy now always pay those, which was not measured with sites below 30,000 documents or 120 nodes on shared cores.

## A second event loop: not built

Under the GIL, a second loop is a second process. It can map the same index files, but it would need:

| State | Why it is hard |
|---|---|
| Each shard's lease, and its revocation after a freeze | Checked after every request's arrival. Any loop may be the one that sees the freeze. |
| Live rows, ids and unindexed terms | A delete is acknowledged once replicas have applied it. So each entry would have to be published to the other process first, which may be paused. |
| The policy's revision, the cutover's fence, and quotas | The same barrier, and one more ledger |
| An audit log | Its own chain, copies and syncs, or a relay with two more wake-ups |
| Held backups | A cancellation arrives on a peer's connection, at either process |

Two replicas on the same cores are two loops that pay nothing for that, so they bound the gain. `--focused 2 --stall-fraction 0` against `--focused 1`, alternated:

| Cores, exchanges/s | One loop: µs of loop time; p50, ms | Two loops |
|---|---|---|
| 2, 2,000 | 193, 178, 186; 4.0, 3.7, 3.6 | 254, 249, 256; 4.9, 4.5, 5.0 |
| 2, 2,600 | 156, 152, 152; 5.2, 5.9, 4.7 | 196, 190, 195; 8.1, 6.9, 8.1 |
| 3, 3,000 | 161, 164, 156; 5.0, 4.9, 4.3 | 194, 199, 224; 5.0, 13.5, 5.6 |
| 3, 4,000 | 126, 131, 124; 8.0, 7.7, 7.3 | 141, 151, 146; 34, 15, 83 |

**Two loops are worse in every row.** One loop is half busy at 4,000 exchanges/s, while the scans take 430 µs each, so the cores run out first. Two share fewer wake-ups and audit blocks.
The bound overstates one cost, since replicas share no cached index pages, but their scans took only 5% to 15% longer. At 10M documents scans cost twice as much. A second loop could pay from about five cores per node with scans this cheap,
or where a message costs far more than on loopback. Neither was measured.

## What did not pay

| Idea | Result |
|---|---|
| Scan threads with a niceness of 5 or 10, or `SCHED_BATCH`. The loop waits for a core for about half as long as it runs. | Niceness 5 cut that wait from 108–133 to 76–115 µs per exchange. p99 at 2,200/s was 13 to 25 ms instead of 16 to 28, and with niceness 10 once 122. Long and exact scans would also gain priority over short ones. |
| A scheduler slice of 0.3 ms for the loop | p99 of 14 to 32 ms in the same series |
| Scan threads that avoid one core | Worse. With the loop pinned to that core it was better in three overloaded runs, but no node knows which cores its machine's other processes use. |
| 512 instead of 128 requests per turn | A pause of 100 ms at 1,800/s causes almost no refusal with either. At twice the capacity, the median of the answered doubled, and some timed out. |
| Probe identifiers in the native threads | Not built. A batch with an identifier costs 280 µs more and is about 1 ms later, but only 4% have one. The probe may read from disk, so it cannot run in the loop. |
| Cheaper plans after a write | Not needed: at 10 puts/s they take 2 to 3 µs per exchange |
| A flat fan-out for sites of two sets | Not built. At 1,000/s such an exchange took 412 µs instead of about 340, but each node there receives half as many. |
| Hedge a stalled scan sooner | The hedge leaves after 1.4 to 1.6 ms on average, for a nominal 1 ms. A second one leaves after 7 to 9 ms. A peer that reported its own stall could halve that, but it would see only injected stalls. |

While both peers are paused, a node kept its leases and forwarded nothing: p99 was 9 to 11 ms at 1,000/s in three runs, and 91 ms, unexplained, in a fourth. Its stalled scans then wait for the end of the pause, which no rule can avoid.
