# From 1,800 to 3,000 queries/s on one machine

This continues [merged-batches.md](merged-batches.md). Runs are single, on seed 1, on one cluster whose writes accumulated, and
mostly beside up to four cores of other work. Equal runs differed by about 10% in CPU time, so the gains below come from
profiles: a `SIGPROF` sampler in every server attributes CPU time, C calls included, to Python functions. `py-spy` had misled
us, because it also counts the time that a process waits for a core.

## What set the tail

| Suspect | Evidence | Verdict |
|---|---|---|
| The busiest site's nodes | In slow batches, site 0 answered last, after 200 to 450 ms. Its nodes read 19 documents for each of its 700 queries/s, in threads. | The first limit |
| The whole machine | At about 28 of 32 busy cores, single nodes waited 60 to 90 ms per 100 ms for a core while four were idle. That state lasted up to 600 ms after a burst of 100 ms. | The second limit |
| The driver | With three load processes its send lag had a p99 of up to 57 ms, and with four to six mostly under 10 ms | Four from now on |

A burst adds about 7 cores at 3,000 queries/s, so the mean must stay below about 22.

## Options

Cores are at 3,000 queries/s unless stated otherwise.

| Change | Effect by itself | Kept |
|---|---|---|
| A gateway reads a batch's replies in one wake-up, and successful first attempts bypass the hedging state | At 2,400: reading 2.3 to 1.4 cores | Yes |
| Each step (encrypt, write; read, decrypt, handle) for all sockets before the next | No gain: a write still costs 20 to 28 us. We had expected cold code, but the misses are in each socket's data. | Yes: it left one write path instead of two |
| The own site's documents are read after the merge | Nodes' reads 1.35 to 0.25 cores; gateways +0.25. Removed the first limit. | Yes |
| Own searches join the other sites' scan | Landed with the previous row, and not isolated; 700 scans/s fewer | Yes |
| An identifier is looked up in all shards' segments in step, and once | 0.55 to 0.2 cores | Yes |
| `append_vectors`, and integer arithmetic on short bitmaps | At 2,800, followers: 0.31 to 0.2 cores | Yes |
| A plain thread pool for log writes | At 2,800, followers: about 0.25 to 0.12 cores | Yes |
| A backfill awaits two blocks per owner instead of eight, and verifies a block only when it sends it | At 2,800, followers during the backfill: about 5.0 to 4.2 cores, with the two rows above and the next | Yes |
| Backfill jobs wait while 85% of the cores are runnable | First version: every job polled, which cost 0.3 cores in the followers alone. Now one per node does. Its effect on latency was not isolated. | Yes |
| Window limit 40 to 55 ms | While site 0 was the limit: 7.95 to 7.34 ms per query, and a worse p99 | 54 ms, reached only when the sites' latency is 24 ms |
| Node's read interval 15 to 25 ms | Worse: hedges 1.6% to 6.4%, p50 55 to 94 ms | No |
| Each site confined to 8 or 4 cores | 7.2 and 6.4 ms per query against 6.8; p99 147 and 114 against 105 ms | No |
| `SCHED_BATCH` for the servers | 7.1 ms per query, p99 150 ms | No |
| conda-forge's CPython 3.13 (profile-guided, OpenSSL 3.6) instead of an unoptimised 3.11 with OpenSSL 3.0 | 6.8 to 5.3 ms per query, together with the window, the three write rows and a new index | Used for the figures |

Considered and not built:

- **A native exchange path.** After the first row, Python is about 30 us of a gateway's 110 us per exchange, and 55 of a node's
  125. The rest is system calls and TLS records. C might save 1.5 cores.
- **Relays that merge all gateways' batches** would remove five sixths of the exchanges, but a third party would see the hits, and
  each query would cross the network twice.
- **Fewer than k hits per site,** with a second request to a site that fills its list. It would save about a fifth of the scans, and
  add a round trip whenever cases cluster at one bank.

## Runs with a migration

| State | Queries/s | p50 / p99, ms | Around the cutover | CPU ms per query |
|---|---|---|---|---|
| Documents after the merge | 2,800 | 55 / 150 | 165 | 8.2 |
| Also the write and backfill rows, with the polling gate | 2,800 | 56 / 170 | 314 | 8.1 |
| Also the 54 ms window and CPython 3.13 | 3,000 | 57 / 106 | 106 | 6.5 |

Those runs used seed 1. The reported ones used seed 3 and commit 3264edf, with CPython 3.13, in this order:

| Queries/s | Migration | p50 / p99, ms | Around the cutover | CPU ms per query |
|---|---|---|---|---|
| 1,500; 3,000, directly after the load | No | 61 / 81; 64 / 278 | | 8.7; 6.7 |
| 3,000; 2,400 | No | 60 / 144; 56 / 81 | | 6.2; 5.9 |
| 3,000 at ef55b79, the commit of the last row above, after a restart | No | 58 / 97 | | 6.2 |
| 3,000, after a restart | No | 62 / 118 | | 6.2 |
| 3,000 | Yes | 65 / 230 | 177 | 7.9 |
| 2,500 | Yes | 62 / 132 | 334 | 8.9 |
| 2,200 | Yes | 59 / 87 | 95 | 9.4 |

The p99 of 106 ms at 3,000 queries/s did not recur. The same commit had needed 5.3 ms per query without a migration two hours earlier,
and now 6.2, so the host or the seed explains the higher cost. **The later commits may also be slower:** in the one pair of runs, they
had the same cost and a median 5 ms higher. We suspected the delayed HTTP reads, but those add under 1 ms
([gateway-cost.md](gateway-cost.md)). The difference is unexplained, and may be noise.

## Bulk loads repeated their chunks

While a leader had a chunk queued for over 0.5 s, the gateway offered it to the followers, again and again. They decoded and
refused 860 chunks/s, against about 85 written. The wait now grows with the request's size. Patched into a running load on three
nodes, that raised it from about 48,000 to 63,000 documents/s.
