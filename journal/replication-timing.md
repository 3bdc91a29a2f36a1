# Timing, idle cost and flow control of the shard log

All figures are from `benchmarks/shard_log.py` on a shared 32-core machine with a load average of 25 to 70.

## Timeouts

Three targets bound them. A 200 ms pause must not cause an election, the survivors of a crash must keep
their 2.5 s leases, and idle nodes must be cheap, because 120 of them share one machine.

The heartbeat interval is an eighth of the lease, 0.31 s. A probe is answered with the peer's next heartbeat
instead of a message of its own, which halves the idle payloads and makes a lease up to 0.63 s old. A silent
leader is replaced after 0.9 s plus 0.12 s per rank, so the survivors renew within about 1.8 s. Two
consecutive pauses plus one interval are 0.71 s, below the election timeout. A process whose own timer is
late reads its sockets before it suspects anybody. Back-to-back pauses for 15 s caused no election, also with
13 processes on 2 cores.

## Idle cost

The aim was 0.3% of a core per node with 8 replicas. It is missed: 0.37%.

| Variant, run side by side | CPU per node |
|---|---|
| Each node has a random heartbeat phase | 0.60% |
| Peers share a phase, derived from a member's name (chosen) | 0.39% |
| No replication at all: only the timer and a 400-byte TLS payload per peer, random phase | 0.32% |

The wrong guess was that the 32 small messages per interval dominate. Waking up costs more than they do, so
packing them further was not pursued. The shared phase helps only peers on one machine, which have one clock.
A longer `lease_duration_s` lowers the cost, but deletes then wait longer after a crash.

## Pacing

Raft commits at the speed of the faster follower. With 1 MiB entries at full throughput the other one fell
behind and lost its lease, which leaves searches one replica fewer to hedge to. It first showed as lapses at
the start of the following phase, and looked like an effect of the pauses.

| 13 processes on 2 cores | Lease checks that failed | Entries per second | One site on all cores |
|---|---|---|---|
| A 2 MiB window per follower only | 642 | 148 | 235 |
| No follower is sent more than 4 MiB beyond the slowest that keeps up (chosen) | 0 | 131 | 240 |

The price is that one slow disk slows a bulk load. A follower that has not progressed for 0.9 s, or is 8 MiB
behind, holds back nobody, so a dead or recovering one does not block writes. Refusing proposals instead was
not built: it would turn a slow follower into errors for small writes too.

## Snapshots

A 2 GiB snapshot between hosts in one process took 23 s, while 7,304 writes were acknowledged (the slowest in
171 ms). The longest gap in the event loop was 11 ms. One transfer sufficed, because the leader does not
compact past a follower that is making progress.
