# A restore never merges histories

**Problem.** A shard accepted writes right after it had lost data, and `backup restore` then had to decide for each id whether the
shard's state or the backup's was newer. That needs evidence that often does not exist: a case deletion cannot name documents that are lost, a put
without a flag cannot inherit a lost flag, and a backup of an earlier release names no history. Each fix added a kind of mark
(origins, sources, assumed flags, deleted cases, withdrawals), and six known issues remained, with revived chunks and deletes among them.

## Options

| Option | Result |
|---|---|
| More marks | Rejected. Every one so far had left a case open; see the `bug-restore-*.md` files. |
| Restore only from nothing | Rejected. One lost shard would discard the acknowledged writes of seven intact ones, and the shard count could never change. |
| Refuse writes after a loss, and import only into empty shards | Chosen. The price is a write outage of the lost shards until an administrator acts. Searches were already refused for that time. |

`storage/recovery_state.py` has the four rules. `storage/legacy_restore/` keeps what the replay of old logs needs.

## Decisions

**Who refuses a write.** The leader refuses after a loss, because old logs hold writes after a loss that must replay. The state machine refuses during an import,
which only new tags can start: a put can be embedded before the import begins and be logged after it.

**What is empty.** No row, no tombstone, and no idempotency key of a client. A case deletion on a rebuilt site finds nothing and leaves only its key, and a restore would revive that case.
A stored flag was the first idea. It would differ between a replica that replays old entries and one that had flushed them.

**What is intact.** The shard's log has the backup's last term, with the same leader id and at least its index. Entries before the shard's last import do not count: the log continues
through a discard, but the documents do not. "No recorded loss" was rejected as the test for backups that name no position, because a rebuilt site records none. Those need `--keep-shard`.

**Emptying a stale shard.** Deleting two directories on every replica works, but all replicas must be down at once, which stops the node's other shards, and shard 0 loses its tokens and
version history. `--discard-shard` instead removes the rows through the log, 2,048 per entry. Row numbers continue, so no index must be rebuilt. It expires the shard's idempotency keys by
advancing their epoch twice, so a retry of a discarded write gets 409 instead of a false success.

**A loss during an import.** The client does not know which frames the shard has lost, so an import finishes only in the generation in which it began. That alone is not enough: a second client can
resume the import, after which the first one finishes it. So the start returns a revision per shard, which the finish must present. Clients that post unchanged frames have none, and must run alone.

**Accepting a loss.** The first design unblocked writes only at the reopening. Without a backup, other banks would then find deleted documents before the administrator could repeat the deletes.
Hence `backup accept-loss`.

**The report timeout.** A restarted replica served after 10 s without a gateway's report, and so served deleted documents from rolled-back disks. It now waits. A site whose nodes all restart
while every gateway is down is listed as missing; a rolling restart still works, through the peers' positions.

## Evidence

`tests/simulation/restore_simulation.py` runs the production log, `RecoveryState` and `restore_plan.py` for one shard, with emptied, cut and old disks, crashes, concurrent and abandoned
restores, and late duplicates. The database, the detection of a total loss and the reopening are modelled there, and are tested on processes in `tests/backup/`. The checkers catch each of ten mutations.

The first 120 seeds passed, but 32 of 3,000 failed: a backup taken directly before a discard has the index at which the import starts, and an off-by-one counted
the shard as intact for it. After the fix, 3,000 seeds passed, with 75,566 rounds of damaged disks, 12,204 old disks and 21,844 restores that ended with an imported shard.

## What remains

- Deletes after the backup are gone with the shard. The site stays closed until they are repeated.
- Idempotency keys include the shard number, so they are lost with another shard count.
- A gateway that has not seen the lost writes can report first. Waiting for all gateways would let one dead gateway stop a bank.

## Replacement and the restore routes as implemented

### Replace a dead node

```sh
tenbridge cluster replace site-00-node-1 --directory DIR                 # a local cluster
tenbridge provision replace north.toml north-node-1 --directory north    # a deployment
```

The replacement keeps the name and copies its shards from its peers. Until then, those shards pause whenever either of their [two voters](../docs/internals/replication.md#voters) is down.
If two nodes are dead, first replace the one that died last. In a deployment:

1. For a new address, edit `north.toml`, one node at a time.
2. Run `provision replace`. It [revokes](../docs/how-to/deployment.md#revoking-a-process) the node's certificates, issues a new key, and keeps edits to `config.toml`.
3. [Install the kit](../docs/how-to/deployment.md#4-on-each-host), with an empty data directory.
4. [Update](../docs/how-to/deployment.md#changes) the bank's other processes, so that they refuse the former key, and publish the entry.

Both commands refuse a node that is serving. They also refuse when an acknowledged write could be lost:

- One of the node's shards has no other replica.
- Another voter does not answer, is empty, is still being refilled, has a corrupt log or database, or is of an earlier [generation](../docs/how-to/backup.md#reopen-the-site).
- No other replica has the last write that a gateway has seen, as after a rollback of its disk.
- The site may be closed, and the node's disk [may hold the lost writes](../docs/how-to/backup.md#reopen-the-site).

`--accept-data-loss` overrides these four checks. The site then closes.

### Generations

A shard that has lost writes starts a [generation](../docs/internals/replication.md#generations), which `tenbridge status --json` shows for each replica.
Its revisions jump to 16 digits, so an approval of an earlier revision gets 409. A node that has kept a part of the shard restarts once.

A disk of an earlier generation joins only if the new one continues its whole log. Otherwise it never votes or serves, keeps its data, and is named in the status.
It may hold the lost writes, so `replace` needs `--accept-data-loss` for it, and for any silent node, until the other nodes prove the site open.

### A lost policy

A shard 0 that has lost writes turns off `serve_foreign`, `send_terms`, `release_matched_terms` and `train`. It then continues from the
newest copy of the policy that a gateway, a running node or a restored backup holds. Without a copy, set your share filters, `require_purpose` and `default_private` again
before you turn those settings on. If shard 0 lost every replica, it has no named tokens.

After a restore from nothing, a newer copy only adds restrictions to the backup's policy. No copy is used once you have changed the policy or
reopened the site, but `backup restore` always adds the backup's restrictions.

### HTTP and SDK

All need the role `admin`.

| Route | SDK | Behaviour |
|---|---|---|
| `GET /v1/backup?cursor=` | `client.create_backup(path)` | One frame. Repeat with the header `X-Next-Cursor`, at any gateway and within 60 s, until it is absent. The file is the frames in order. |
| `POST /v1/restore/start` | `client.restore_backup(path, keep_shards=(), discard_shards=())` calls all three | Takes `{"backup_id", "site", "last_entries", "keep_shards", "discard_shards", "feature_level"}`. Answers each shard's `statuses` and `revisions`, or 409 with the diverged `shards`. |
| `POST /v1/restore` | | Takes one frame, in file order. Answers `{"restored_count", "skipped_count"}`, or 409 if a shard that needs the frame is not importing. |
| `POST /v1/restore/finish` | | Takes the start's request with its `revisions`. Gets 409 if a shard has lost data since. |
| `POST /v1/restore/accept-loss` | `client.accept_data_loss()` | Answers the `shards` that had refused writes |

`last_entries` maps each shard to the `[term, log_index, leader_id]` in its pages' cursors. A client can instead post all frames unchanged, one client at a time: the first
starts the restore and the last finishes it. A diverged shard is then refused only when a frame reaches it, and stays unchanged.

A frame is `TBK1`, a big-endian 32-bit length, the payload's SHA-256, and a MessagePack page of about 2 MiB.
Pages carry the backup's id and consecutive numbers, so damage, truncation and reordering are all detected.
`create` and `verify` also check the weights against their digests. A restore skips damaged weights, and the nodes download them.

[operation-times.md](../docs/performance/operation-times.md#long-operations) has the durations.
