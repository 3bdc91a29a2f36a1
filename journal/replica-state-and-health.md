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
