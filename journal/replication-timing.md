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

## The log as implemented

### Voters

Each replica has one of three roles in its shard's `configuration`.

| Role | Counts toward a majority, holds leases, leads | Awaited by barriers and by a starting replica |
|---|---|---|
| `voters` | Yes | Yes |
| `staging` | No | Yes |
| `learners` | No; it confirms each read with the voters | No |

The leader changes one replica's role by one step per log entry, each after a barrier. It demotes a voter that has been silent for 15 s,
but keeps two, and promotes each of the `members` once its log has caught up. Two voters both hold every entry, so either can
recover the other. A shard with one replica never changes.

| Situation | What to do |
|---|---|
| One node is dead | Start or [replace](../docs/how-to/backup.md#replace-a-dead-node) it. Meanwhile the others may crash or restart, and the shard pauses until they are back. |
| A second node crashed before the first was demoted | Start or replace both |
| One of two voters is dead | Start or replace it. A returning learner cannot take over. |

Status shows each replica's `configuration`, and the first `state` that applies. Only the last row counts as `caught_up`.

| State | The replica |
|---|---|
| `recovering` | Awaits its `awaited_peers` after a start |
| `outdated` | Has a disk from before a loss of data |
| `unlisted` | Is not in its shard's configuration |
| `catching_up` | Lacks entries that it may have acknowledged |
| `lagging` | Has not confirmed for one lease that it is current |
| `unverified` | Awaits a gateway's or a serving peer's log position, which would reveal a rolled-back disk |
| `learner`, `follower`, `leader` | Keeps up with its shard |

### Behaviour under faults

| Event | Behaviour |
|---|---|
| A replica dies | The others keep their leases and elect a leader if needed. Barriers wait until its last lease has expired, at most 2.75 s after its death, and are fast from then on. |
| A replica starts | It neither votes, acknowledges nor serves until **every voter** in the most up-to-date log has answered its recovery request. If one disk is damaged and another voter is starting too, it waits for every node of the site. Status lists them as `awaited_peers`. |
| It starts after a clean stop | At the stop it has left its term and position in one peer's memory. If its disk holds them, and the voters and `lease_duration_s` are unchanged, that peer's answer suffices after 0.9 s. |
| Torn or corrupt log; old or empty disk | Invalid records are ignored, and the replica catches up from the leader's log or a snapshot. An only replica with a gap in its log, or between its database and its log, refuses to start; one with a damaged tail loses that tail and starts a [generation](../docs/internals/replication.md#generations). |
| Full disk, failed fsync, error while applying | Nothing further is acknowledged and the node exits. Restart it after fixing the cause. |
| The leader's fsync is slow or hangs | It steps down once a majority without it has held an entry for 0.9 s, and does not ask for the shard for 20 s. Without that majority, it steps down after a write of 10 s. |
| The leader lacks the active model, or its encoder or term index has stalled | After 3 to 8 s it hands the shard to a follower that can accept writes, if there is one. |
| The leader's disk delays the term index under a bulk load | It hands the shard over once its backlog has reached 1.5 MiB and its disk has stayed busy for three checks, a second apart. Waiting puts go to the new leader. |
| A follower is slower than the rest | Bulk writes slow down to its pace, so that it keeps its lease. It is left behind after 0.9 s without progress, or if it has one of the three faults above. If a majority later needs it, the shard is unavailable until it has caught up. |
| More than 16 MiB wait to be applied | Proposals are refused with `overloaded`. |

### Generations

With more lost disks than the guarantees allow, acknowledged entries may be gone. The shard then starts a generation, which
[closes the site](../docs/how-to/backup.md#reopen-the-site). The generation is the term without its low 27 bits, so no position is used twice.
It is the wall clock in units of 100 ms, or the previous generation plus 1 if that is more.

A shard starts a generation when it is new, when a majority of its voters has lost entries, or when its leader lacks an entry that a gateway has seen committed.
A replica that has lost entries also starts one if no log has an entry of the present generation, or if `min_generation` is higher.
The first leader needs the vote of **every node** of the site, so the longest log is kept. No lease is granted until the generation has an entry,
and a disk from before the loss counts as a dead node unless a peer's history contains its last entry. The [journal](shard-generations.md#the-rules-and-their-reasons) has the complete rules with their reasons.

If every copy is lost, the wall clock must be later than the start of the lost generation. An only replica fsyncs `log.synced`.
For any other, a damaged tail after a power loss can look like an old disk.

### Timing

All but the last row scale with `lease_duration_s`. While a shard's replicas have different values, as during a
rolling restart, the shortest applies. Only the barrier wait follows the leader's own value, so it outlasts every lease.

| Value | At the default |
|---|---|
| Read lease | 2.5 s |
| Heartbeat and probe interval | 0.31 s |
| Apply timeout | 0.31 s |
| Election timeout | 0.9 s |
| Leader without a majority steps down | 2.5 s |
| Silent voter is demoted | 15 s |
| Longest barrier wait | 2.75 s, of which 0.2 s is fixed |
| Delay between campaigners, by rank | 0.12 s |

An entry that is not a barrier is acknowledged once the voters have applied it too. One that exceeds the apply timeout is not
awaited until it keeps up again, so a dead follower delays writes once, by at most two timeouts. Such a follower, or any around a change of
leader, may serve searches without the newest entries, within the bound on staleness.

The first campaigner rotates with the shard number, which spreads the leaders of a new cluster.
That preferred replica asks for the leadership again once it has been caught up for 10 s, and a node that is
stopping hands its shards over. During a transfer the leader refuses proposals, for at most the election timeout
plus one heartbeat.

### Disk and memory

The log has 8 MiB segments in `shard-N/log/`, its last fsynced position in `shard-N/log.synced`, and transfers in `shard-N/snapshots/`.
The state machine is flushed after 16 MiB of entries or 5 minutes, and the log keeps the last
two such periods. A leader keeps up to 4 GiB more for a follower that has made progress in the last 60 s;
`truncate_log`, which erases all applied entries, waits for such a follower too. A replica caches about
30 MiB of entries at most, and none when idle. The limits are in `settings.py`.

A follower pulls a snapshot in checksummed 256 KiB chunks, 8 at a time, while writes continue and its other shards keep their leases.
A change of leader restarts the transfer.

### Figures

Beside a demoted node, 12 crashes, old disks and empty disks stopped searches for at most 2.8 s, and writes for 6.3 s
(`python -m tests.faults demotion DIR --duration 75 --coordinators 1`, on 4 cores of a shared AMD EPYC virtual machine).
