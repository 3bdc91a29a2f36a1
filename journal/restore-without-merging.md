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
