# Closing a site that has lost data

**Problem.** A restored site at once served blocked members, revoked tokens and deleted documents. A site that had lost
a shard counted as covered, so other banks got a false "no match".

Closing is one field of the policy, and so has the policy's guarantee: no search completes under an older revision.
The difficulty is to notice the loss, because an empty shard looks like a new one.

| Option | Verdict |
|---|---|
| Every empty shard 0 starts closed | Needs no detection, but each new site would need a manual step. Not built. |
| `replace` closes the site through a gateway | Shard 0 is often unavailable until the replacement runs, and a disk emptied without `replace` is missed. Not built. |
| The coordinator remembers which sites held a record | Records also arrive with other members' searches, and the registry can be lost. Not built. |
| Check before a shard adopts its first record | **Chosen.** A shard cannot serve without a record, so there is no interval in which it serves unnoticed. |

The check needs a survivor. With three nodes that hold all shards there is none among the nodes, so gateways store a
site id and compare it every second. That comparison races with the coordinator's record, but an entirely empty site has
nothing to disclose. If the gateways' disks are lost too, the site is indistinguishable from a new one until
`backup restore` closes it.

A replacement beside one stale replica leaves no empty shard. Its kit carries a loss id, which it sends ahead of its
replication messages: its peers cannot finish their recovery without learning of the loss, and serve no other member
until shard 0 has recorded it.

**Tokens** are suspended, not revoked: revoking would make every user fetch a new secret after each restore. They are
suspended only if shard 0 may have gone back, so that an admin's named token survives the restore of another shard.

**`healthy` stays true.** Starting a cluster and rolling restarts wait for it, and would never end at a closed site.
The closure is a status problem instead. The site's own searches are served, because the admin needs them to check
what was lost, and refusing them would fail every search of a small consortium. They carry a notice. Each scanning node
sets its flag, so it is as current as the hits; a gateway that polled for the closure would miss the first searches.

**Cost.** A new site's shard 0 adopts its first record only once all nodes have answered.

**Later.** [Generations](shard-generations.md) replaced the kit's loss id, the rollout record lists the initialized sites, and a
closed site also refuses its own analysts ([bugs/restore-revives-deletes.md](bugs/restore-revives-deletes.md)).

## When a site closes

| The site closes when | At the latest | Suspends tokens |
|---|---|---|
| It is restored from nothing | Before a node starts | Yes |
| `replace` needed `--accept-data-loss` | Before the replacement's shards serve | For shard 0 |
| A majority of a shard's replicas, or its only one, is empty or has lost a part of its log | Before that shard serves | For shard 0 |
| All shards have lost every copy | Before they serve. The rollout record lists the sites that have held one. | No |
| A shard lacks a write that a gateway has seen, as after a rollback of several disks | When that gateway reaches the shard's leader | For shard 0 |
| Shard 0 predates the last closure that the rollout record names | Before it adopts that record | Yes |
| `backup restore` imports into a shard | Before the import starts | No |

`policy reopen` sends the policy's `closure_id` as `if_closure_id`. It waits until each shard that lost data has listed its legacy chunks, so that a later delete or
`private` flag reaches the revived ones. `tenbridge load` waits for a lost shard, because it must know every private row before it shares one.
Gateways save a copy of the policy before they answer a change, and otherwise every second. Running nodes that do not host shard 0 hold one too.
