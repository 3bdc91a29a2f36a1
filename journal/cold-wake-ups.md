# What limits the `machine` profile

## Roofline

At 1,100 queries/s the gateways sent 650 batches/s, so 26,000 exchanges/s with 1.7 queries each.

| Per exchange | Floor | Measured in the cluster |
|---|---|---|
| Node: wake-up, TLS, socket | 120 us (echo server, `transport-cost.md`) | about 120 us (kernel, OpenSSL and uvloop: 19%) |
| Node: Python | not measured alone | about 200 us (33%) |
| Node: scan of 1.7 queries | 150 to 290 us (index benchmark at batch 1, with and without floors) | about 235 us (39%) |
| Gateway, HTTP included | 50 us (echo client) | 155 us |

The node rows divide 600 us, which includes writes, heartbeats and hedges, by the `perf` shares of four sites.
Memory on this virtual machine is slow: a dependent random read takes 350 ns with huge pages and 580 ns without,
and one core streams 8 to 22 GB/s.

The target of 3,000 queries/s needs about 800 batches/s at a 30 ms window, because most gateways are quiet. At the
floors alone that is 32,000 x 170 us = 5.4 cores of messages and 3,000 x 3.2 ms = 9.6 cores of scans. So the hardware
allows it, and we are about a factor of two from those floors. No single function is left to remove: the profile of
the Python part is flat. The next step would be to serve the whole inline path, from TLS record to reply, in C.

## Options

Node CPU ms per query, one run each, both stall models, no migration. Other jobs shared the machine, and repeats
differ by about 10%, so smaller differences mean nothing.

| Change | Rate | Before | After | Kept |
|---|---|---|---|---|
| All gateways use one node of a site | 800 | 17.1 (p99 601 ms) | 14.6 (p99 86 ms) | Yes, until that node needs 0.7 cores |
| Heap in huge pages (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`) | 800 | 14.6 | 15.6 | No |
| Node reads its sockets every 5 ms | 1,000 | 14.2 (p50 36 ms) | 13.6 (p50 43 ms) | No |
| The same, every 10 ms | 1,000 | 14.2 | 14.1 (p50 56 ms) | No |
| Each site pinned to 4 cores | 1,100 | 15.0 | 13.7 | No: too little for a deployment rule |
| Each process pinned to 1 core | 1,100 | 15.0 | 12.3 (p99 546 ms) | No |
| Window always at its 30 ms limit | 1,100 | 14.6 (p99 80 ms) | 13.5 (p99 97 ms) | No |

We expected pacing to share one cold start among several requests, and it did not. We have no explanation; a
likely one is that each scan evicts the interpreter's working set anyway.

Two changes were made before runs were stable, so their single gains are unknown: search plans are cached until
the node applies an entry, and a batch waits a whole window after its first query instead of keeping a minimum
distance to the previous batch. By arithmetic the second sends 28% fewer batches from a gateway with 25 queries/s.

## Not tried

- One scan for the batches of several gateways. The index benchmark gains a factor of two from batch 1 to 16, but
  pacing suggests that the cluster would not.
- Fixed against adaptive hedge delays. The delay is the larger of a fixed minimum and twice the typical service time.

## Runs of the tuned system

Seed 1, both stall models, one run each, beside about three cores of other work. The last column is server CPU.

| Floors | Rate | Scenario | p50 / p99, ms | Notes | ms per query |
|---|---|---|---|---|---|
| Yes | 1,500 | 40 ms window | 48 / 121 | | 14.3 |
| Yes | 1,300 | Doubled for 10 s, 2 load processes | 766 / - | 38% unanswered, no recovery. The load processes were probably saturated by TLS handshakes. | 12.7 |
| Yes | 1,200 | Doubled for 10 s, 8 load processes | 152 / - | Goodput 1,607/s, no recovery in 15 s; led to the utilization fix | 13.7 |
| No | 1,000 | Migration | 42 / 173 | Valid, but over the limit; worst 10 s 501 ms | 24.1 |

The other runs are in [machine-profile-0.1.0.md](machine-profile-0.1.0.md).

The `baseline` tag is 9c5441c45c4b8ee1c563f74b165ed8a72d1c9f25.
