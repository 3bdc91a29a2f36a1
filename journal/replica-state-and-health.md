# One replica state and one health signal

## Problem

Status, routing advice, leadership, moves and the exchange of log positions each decided by themselves whether a replica was current, from its lease, its log's state and
its verified history. Leadership, builds and status each combined their own subset of six stall detectors. So they disagreed: a replica that its shard no longer listed could
count as `caught_up`, and status said `follower` of one that lagged or awaited a gateway's position.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The replica's state | A second enum for the node's part; **two more values of `ReplicaState`** | `ShardReplica.get_state` adds `lagging` and `unverified` to the log's state, and all five callers read it. Nothing outside `replication/` reaches into the log's core. |
| Searches | Read that state too; **keep the lease and `verify_history`** | The state ignores a revoked lease on purpose, so that a precaution moves no traffic. A read must not. |
| Health | One boolean; **a set of impairments, and one mask per decision** | A slow worker must stop peers from waiting for a build, but must not move leaders. `node/maintenance/health.py` has the four masks. |
| `classify_history`, which would replace the generation, site id and log tail files | Not built | Each of those answers another question of `replace`, and the data of three releases depends on them. A wrong merge loses data, and gains users nothing. |

The detectors still sample where their evidence is: the log, the worker and the backfill. Only `NodeHealth` reads them for scheduling. The hung-write timer of `files.py` stays apart,
because gateways and coordinators use it too. The source did not shrink.

The first new rule took one impairment and one mask: a replica whose database was just opened is the last choice as a successor ([replica-copies.md](replica-copies.md#puts-during-restarts)).

The simulators of `tests/simulation` pass unchanged. They cover the log's states, not the two that the node adds. Fault runs 36 and 807 passed on this code.

## The files of nodes and gateways

### A node's data directory

[formats.md](../docs/reference/formats.md) gives the format versions.

| Path | Contents | If lost |
|---|---|---|
| `log/shard-N/` | The shard's log and current term, and snapshots in transit | Copied from peers |
| `documents/shard-N/` | RocksDB: texts, metadata, backbone features, training pairs, deleted ids, access requests, idempotency keys. Shard 0 adds the policy, tokens, manifests and [watches](../docs/how-to/watches.md#how-watches-work). | Copied from peers. See [damaged files](../docs/how-to/repair.md). |
| `record.msgpack` | The newest rollout record, which decides the index slots at start | Learned from the log |
| `indexes/DIGEST/` | At most two indexes | Copied from peers, or embedded again |
| `terms/shard-N/` | Segments of the term index | Built again from `documents/` |
| `training/` | Scratch files of the running round | The site drops out of that round |
| `restore/` | A backup that is being installed | Run the restore again |
| `steady-clock` | The offset of the site's [steady time](watch-clocks-and-history.md), at feature level 2 | Learned from peers |
| `feature-level` | The site's [feature level](../docs/how-to/upgrades.md), which an older release refuses. Gateways and coordinators have it too. | Learned from the shards |
| `lock` | Keeps a second process out of the directory | Created again |
| `audit/` | This node's [audit log](../docs/how-to/access-control.md#audit) | Lost, unless archived |
| `generation` | Names the site's last [restore from nothing](../docs/how-to/backup.md), with a checksum | An empty node learns it from its peers. Any other needs a copy of a peer's file, or must be replaced. |
| `placement.json` | The site and shard count that wrote the shards. The node and `preflight` refuse a directory of another site or shard count, or, before any move, with a shard that the node does not host. | The stored ids must fit the configured shard count. Written again once all shards run. |
| `site-placements` | The [placement](../docs/how-to/resizing.md), once replicas have moved. Gateways and coordinators have it too. | Learned from the nodes |
| `quota-usage.json` | What other members have used of their [quotas](../docs/how-to/access-control.md#policy) | The node may admit one more bucket |
| `erasure.json` | The [erasure](../docs/how-to/erasure.md) schedule and progress | The next pass erases everything again |
| `models/` | Weights, 17 MB per version with the default encoder. Every site keeps every version: on all nodes of shard 0 or, with nine or more sites, on one of them. | Copied from peers or a coordinator |

### A gateway's data directory

| Path | Contents | If lost |
|---|---|---|
| `audit/` | This gateway's [audit log](../docs/how-to/access-control.md#audit) | Lost, unless archived |
| `models/` | Weights | Downloaded again |
| `site-id`, `site-id.crc32` | Reveals that all nodes have [lost their data](../docs/how-to/backup.md#reopen-the-site) | Learned from shard 0 |
| `positions` | The last committed log position of each shard, which reveals rolled-back disks | Learned from the nodes |
| `policy` | A copy that replaces a [lost policy](../docs/how-to/backup.md#a-lost-policy) | Learned from shard 0 |
| `send-terms` | The last value of the policy's `send_terms` | Learned from shard 0 |
