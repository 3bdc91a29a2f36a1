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
