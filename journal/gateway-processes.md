# One gateway address, several processes

## Problem

A gateway was one event loop. The sizing guide asked for one gateway, with its own port and certificate, per 400
queries/s, and the run with 3,000 queries/s at one bank used eight. At 40 sites, the busiest site's gateways set the tail.

## Options

Only the last one was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| `SO_REUSEPORT` | The kernel hashes connections over all processes, whatever the load. Each process batches by itself, so a lightly loaded gateway would send single queries to all sites. A second gateway started by mistake would share the port without an error. |
| One listener that all processes accept from | The process that wakes first gets the connection, and keep-alive makes that permanent. |
| HTTP in several processes, one search engine in another | Keeps batches largest, but that engine is one core again, and each query crosses a socket twice. |
| An audit chain per process | Cursors, `verify`, archiving and stored heads would depend on the number of processes. |
| **The parent accepts, and passes sockets to children** | |

The parent also serves, so a gateway with one process is the earlier gateway, with no further hop. It stays the only writer
of the data directory, so no stored format changed. P5 holds between any two gateways, so it holds between two processes
that each apply the same quorums; they share what they know only to release a version sooner.

An established TLS session cannot be moved with Python's `ssl`. So load moves by `Connection: close`. The load generator ignored
that header and had to learn it. When processes are added, all connections are closed, not only the excess of each process:
pools reuse their most recent connections, so equal counts would not mean equal load.

A replaced child takes its configuration from the parent, not from the files. Otherwise it would apply changes that await a
restart, such as a new bootstrap token, or fail on a file that someone is editing.

## Measurements

All are indicative: the machine's 32 cores had a load average of 20 to 45.

A step from 300 to 3,000 queries/s at one site with `max_processes = 4` reached four processes 3.2 s after the first was added, with
equal load (0.46 to 0.51 cores each). All 40,688 responses had status 200. The backlog reached 5 s, so this run shows the mechanism
and not the capacity, which needs separate machines. Each process had 91 to 98 MB of anonymous memory.

The short fault run (three sites, 45 s) also passed with `min_processes = 2` at every gateway.

Utilization is CPU time, so a loop that waits for a core looks less busy than it is.

The threshold interacts with the batching rule. A process spends a share of its loop on batches that does not fall when its
queries are halved, until the batches are single queries. If that share alone exceeds the threshold, a busy gateway uses more
processes than it needs.

## CPU time of a request

`python -m benchmarks.gateway_cost`, with a constant search result of ten hits. Medians of 25 alternating rounds of 1,000 requests.

| Server | us per request |
|---|---|
| aiohttp's low-level server, constant bytes, no TLS | 111 |
| The same with TLS: **the floor** | 166 |
| The gateway's route | 298 |

I expected one or two large items above the floor. The profile is flat. Each candidate by itself, as a share of the 298 us:

| Change | Gain |
|---|---|
| No `on_response_prepare` signal, and so no request id header (an upper bound) | 3.9% |
| No latency and coverage histograms (an upper bound) | 3.5% |
| No audit record (an upper bound) | 2.1% |
| A shortcut in `read_body` for a body that has already arrived | 1.6% |
| Request ids without a system call | 1.2% |

These are near the noise, and none pays for a second code path, so none was adopted. Tokens were already cached or
one hash, and JSON is already msgspec's.

## Stalls of the event loop

A timer of 1 ms in a real gateway of one site recorded the longest interval, less the wait for a core. Idle, it recorded up to 3.5 ms.

| Activity | Longest, ms | Action |
|---|---|---|
| Scrapes, rendered in a thread | 4.2 | |
| 800 queries/s, with audit writes | 8.6 | |
| Garbage collection in that run | 2.6; 10 in all in 11 s, with no full collection | None; other thresholds have nothing to gain |
| Download, load, cutover and freeing of a 17 MB model | 8.7, of which 2.0 on the loop's own thread | None; the heavy steps run in threads |
| First `/openapi.json` | 18 | Built in a thread |
| Audit query over a block of 3,000 records (CPU time, measured separately) | 8.0 | 3.8 with one msgspec call per record. A thread alone did not help, because one call holds the GIL. |
| SIGHUP | 8.9 | Left: it is rare and must be atomic. It grows with the number of sites. |

I also expected page faults on a new model's weights. There are none to remove: the check for NaN reads every
page during the load, in each process, before the model is reported. A test now keeps that true. A transformer
already encodes one text while it loads.

## The processes as implemented

### How many serve

All processes start with the gateway. Each batches its own searches, so each further one adds messages at all sites.
Allow one for every 300 queries/s with 40 sites, and set [`max_processes`](../docs/reference/configuration.md#gateway) to that number.

| The gateway's machine | Default |
|---|---|
| Its own | Its cores, at most 4 |
| Shared with other processes of the site | The share `cpu_share` of its cores, at most 4 |
| All nodes of the consortium have one host, as in a local cluster | 1 |

When a child has started, open connections get `Connection: close` with a response, at most 400 a second per process, so that
clients reconnect and are spread again. A child that is silent for a second gets no new connections, and is replaced after a minute.
`tenbridge_serving_processes` shows the number. One connection is served by one process, so a proxy needs a pool of connections.

### Memory

The 256 MiB for large request bodies are shared by all processes. The [limits](../docs/reference/api.md#limits) on connections and on
bodies of up to 1 MiB apply to each. A process needs about 100 MB and two models besides. With a
[transformer](../docs/reference/encoders.md), each also has its own encoder processes.

### Shared state

- The parent writes the only [audit log](../docs/how-to/access-control.md#audit). Children wait until it has written their records, and refuse requests when it does or has been silent for 5 s.
- The parent downloads each model once, and reports it as loaded when every process has mapped it. Each process confirms and releases versions by itself ([P5](../docs/reference/guarantees.md)).
- `/metrics`, `/readyz`, status and audit queries cover all processes, and so do SIGHUP and SIGTERM. A named token's revocation takes effect in all of them before the response.
- If the parent crashes, the children exit at once. If a child crashes, its connections break, the audit log gets a `child_crash` record, and another child starts.
