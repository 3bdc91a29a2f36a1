# Moving replicas while a site serves

## Problem

The consortium file fixed which node holds which shard. A dead node left its shards without redundancy until an operator replaced it. Growing from three to six
nodes needed an outage, a restore, and a new consortium file at all 40 banks. About 30 modules of a node read their peers and shards once, at the start.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a node changes its shards | Open and close them in the running process; **restart itself** | Indexes, erasure marks, term indexes and the replication host all keep a fixed set. A restart reuses the start-up code that every fault test exercises. It costs a segment build, because a segment spans a node's shards. |
| Who decides | One state machine with phases; **each step follows from the placement and the nodes' reports** | A new leader needs no state but the placement, and a resize can interrupt another. Global phases deadlock when a dead node's shards must be repaired before a node may restart. |
| What protects the data | The placement; **each shard's log** | Shard 0 can be lost or restored, so its placement can be wrong. Voters change only through the shard's log, and a node deletes files only after that shard's leader has confirmed it, at an open site. |
| New replicas | Voters as soon as their log has caught up; **learners until they have all indexes** | Doubling a site copies a shard to three nodes at once. As voters they would make the quorum four of six, and could lead without vectors. |
| Routes of other banks | Every node forwards every call; **they poll the placement** | Forwarding keeps the first nodes in the path for ever. Polling costs a gateway process eight calls per second at 40 sites. |
| A placement that goes backward | Never; **a gateway adopts the newest of all nodes' replies, also a lower one** | A site that has lost all disks starts from its entry again. Nodes never go backward, because they act on the placement. |
| Interface | `node add` and `node remove`; **one declarative request** | It can be repeated after any failure, and repair and resize share the assignment of targets. |

Each shard's log also stores the placement that set its members. Otherwise a new leader that had missed a revision would exchange a voter back.

## Faults found

- **A resize ended too early.** The model test counted 13 restarts where 12 were due: the previous resize had ended with its last restart only planned. A node now `is_restarting` until it serves again and has deleted its files.
- **Moves starved an erasure.** In the first fault run one took 112 s. A node forgets its receipt when it restarts, and some node always did. No node with shards now restarts while an administrator waits for a receipt, unless a node with data is absent, so that none can come.
- **`backup install` failed on a spare,** which has no shard directory to rename.
- **A node never finished stopping.** It learned during its start that its shards had moved, and stopped at once. A periodic task saw its cancellation as an ordinary error, probably through `asyncio.wait_for`, and continued. A closed `TaskSet` now ends such loops. SIGTERM had the same race.
- **A copy's dead rows could outlast the erasure deadline,** by getting a second interval at the new node. The first fix erased them as soon as the database arrived. That made the node refuse its peers' segments, which hold those rows: 68 and 69 s per repair. Erasing after the move gave 21, 78 and 23 s. The slow run's node had held the shards before; with its old marks dropped, no later repair refused a segment.

## Measurements

`python -m benchmarks.moves`, with searches from a second site and 20 puts/s that are not retried. All processes shared four cores of a machine with a load of 30 to 80, so latencies say little. The release cannot move replicas.

| Documents, searches/s | Move | Seconds | Failed searches | Slowest put |
|---|---|---|---|---|
| 187,000, 50; before segments were copied | Repair; 3 to 6, 12, 6, 3 | 11; 27, 27, 33, 31 | 0 of 7,891 | 2.5 s |
| 750,000, 100 | Repair | 56, 21, 18 | 0 of 14,250 | 0.3 s |
| | 3 to 6 | 64 before the marks were dropped, then 37 | 0 of 10,569 | 0.4 s |
| | 6 to 3 | 89 | 0 of 8,959 | 2.0 s |
| | 12 to 6 | 134 | 0 of 13,634 | 2.8 s |
| | 6 to 12 | 57, 36 | **1,778 of 6,391, and 200 of 3,934** | **140 failed, of which 139 timed out;** 3.2 s |

Twelve nodes need four calls per search, and already had a median of 32 ms on these cores without a move. In the worse run a restart took 9 s instead of 2. So CPU is the likely cause, but no run with enough cores has confirmed that,
and the timeouts of the puts were not traced. The repair of 56 s copied its first segment, and then built for 36 s; that segment probably lacked the shards that its source had just gained.

**Limits.** A node holds 0.93 GB: 0.35 of documents, 0.23 of vectors and segments, and 0.35 of terms. At the disk's 500 MB/s that takes 1.9 s, and the 0.58 GB that are copied would take 0.5 s at 10 Gbit/s. A repair takes ten times the disk's limit: 10 s for
the databases, 4 to 6 s for vectors, and 3 s for terms and segments. The copies are paced by the background budget, and shared their cores with the searches. [replica-copies.md](replica-copies.md#millions-of-documents) has later runs, with up to five million documents.

**The estimate** extrapolates from the stages' shares of these repairs. At half time it was 21 and 25 s for moves of 21 and 18 s, and 80 s for one of 134 s: a segment build reports no progress.

## Fault runs

`python -m tests.faults run --spares N` resizes every site every few seconds, and repairs after 4 s, under the unchanged checkers. Both runs had three sites on four cores, with partitions.

| Run | Resizes, moved replicas | Result |
|---|---|---|
| Seed 11, 120 s, 6 nodes per site | 35, 36 | The starved erasure, and 57 violations of search deadlines at an overloaded machine. It was not repeated. |
| Seed 12, 150 s, 5 nodes per site, half the clients; with empty, old and full disks | 57, 33 | No violation, through 9 cutovers |

## How a replica moves

Shard 0's log holds the *placement*, and its leader plans each step from the nodes' reports.

1. The new node restarts itself with the shard, and copies it as a learner. It copies vectors and segments and indexes the terms within the [background budget](../docs/internals/architecture.md), and embeds nothing.
2. Once it has all indexes, it replaces one voter, through the [shard's own log](../docs/internals/replication.md).
3. Once all target nodes serve the shard, the former node restarts without it.
4. That node deletes the files, after the shard's leader has confirmed that it is no replica.

A node restarts only while the other two replicas of its shards serve, and not while it trains or exports a backup, or during a requested erasure. A rolling restart waits for the moves.
A wrong or outdated placement loses nothing, because steps 2 and 4 are decided by the shard's log.

Gateways and coordinators ask each site for its placement every 5 s, and their own site every second. They store it in `site-placements`.
An outdated route costs a retry. A site thus chooses addresses to which other members open TLS connections. Only its own certificates are accepted there.

## Moves on an idle machine

`python -m benchmarks.moves DIR 6 12 3 --documents 4266667 --jobs 12` moves a site that gets 40 puts/s, without retries, while another site sends 300 searches/s.
One run per commit, with all nodes on one idle 32-core machine and one disk. No put failed.

| Documents, commit | Move | Duration | Failed searches | Search p99 | Put p99 |
|---|---|---|---|---|---|
| 4M, 9a4af20 with the thread limits of 9e9cdad | None | | 0 of 2,980 | 26 ms | 18 ms |
| | 3 to 6 nodes | 54 s | 0 of 17,024 | 63 ms | 79 ms |
| | 6 to 12 | 49 s | 0 of 15,660 | 105 ms | 214 ms |
| | 12 to 3 | 82 s | 0 of 24,950 | 109 ms | 261 ms |
| 5M, 13eb56e | To a spare, after `repair_delay_s` | 77 s | 0 of 28,755 | 40 ms | 54 ms |
| | 3 to 6 | 93 s | **490 of 29,050** | 918 ms | 1,520 ms |

The spare copied 3.8 GB and stored 6.0 GB, which takes 3 s at 10 Gbit/s and 4.6 s on that disk. The databases took 30 s, and the term index 46 s more.
After a move, the nodes rebuild their segments at idle priority.

The 490 failures did not recur at 900,000 documents and 150 searches/s (e8ec9eeb, one run, a load average of 45). Moves from 3 to 6 nodes, back to 3 and to a spare took 25, 23 and 40 s.
None of their 15,876 searches and 4,259 puts failed, and the search p99 was 64 to 69 ms, against 44 ms before. The site is a fifth of that size, so the cause stays unproven.
Continuous moves under faults [slow a build](promise-check.md#runs-before-the-release-of-020).
