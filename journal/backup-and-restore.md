# Backup and restore

**Problem.** A restore turns time back, while P3, P5 and P6 say that some things never go back. Vector
columns and term indexes are addressed by row number, which a restore uses again.

## Format

Copying RocksDB checkpoints would be fastest, but table files hold deleted text until they are compacted, so
a backup would keep what had been deleted *before* it. The backup is therefore the live keys and values.

It is paged instead of being one HTTP stream: the cursor holds all state, so the SDK's existing retries and
gateway failover apply to each page.

**Wrong guess:** that `Snapshot.iter()` in rocksdict reads the snapshot. A three-line check showed that
`Snapshot.keys()` returned a key written after the snapshot. A backup built on it would have been silently
inconsistent. The export keeps one plain iterator, which has its own fixed view; a test writes during it.

## Never reviving a delete

The first idea was to derive deleted ids from the dead rows and the id column, at no cost to deletes. That
misses the one case in which a live restore has anything to do: a shard has lost all its copies, a client
deletes an id that the empty shard does not know, and the restore then brings it back. So every delete writes
a tombstone with the id, known or not. Backups carry the tombstones, so restoring an older backup after a
newer one revives nothing either.

## Restore from nothing

| Option | Verdict |
|---|---|
| Start the site empty and restore into it | One mechanism, but meanwhile the site counts as covered with no documents, under the default policy, having forgotten what it retired. |
| Install offline, and let the coordinator repair the versions afterwards | A gateway with an old record could be served a retired version in between. |
| Install offline from a plan that holds the coordinator's versions | **Chosen.** All replicas get the same state, which is current before any node listens. |

A very high starting term would keep a former disk from winning elections, but that node would still keep its
vector columns, and hand them to peers for rows that now belong to other documents. So replication and vector
requests carry a generation number. A node that sees a newer generation does *not* wipe itself: one mistaken
`install` on a live site would then destroy every other copy.

## Measured

On a shared machine with a load average near 40, a backup of 2,000 documents took 0.39 s, and one of 100,000
(71 MB) 2.4 s, with searches at a median of 3.3 ms and at most 29 ms. The four searches during a restore of
2,000 documents into a site that had just started empty took up to 839 ms; the cause was not established.

A test that changes every byte of a backup in turn found that a larger length in the last frame passed its
checksum, because the read stopped at the end of the file. The length is now compared too.

## Hazards of a restore from nothing

| Hazard | Protection |
|---|---|
| The site serves a version that it had retired, or accepts a used version number ([P5, P6](../docs/reference/guarantees.md)) | The plan takes the rollout record, reserved numbers and manifests from the leading coordinator. It refuses while a node of the site answers. The site [does not vote](../docs/internals/versions.md#sites-that-lost-state) until a coordinator has repaired it. |
| A disk from before the restore returns, with other documents under the same row numbers | The plan starts a [generation](../docs/how-to/backup.md#reopen-the-site) of every shard, so that disk never votes or serves. Status names it; replace it. |
| `install` reaches no replica of some shard | Those nodes stop serving when a restored node reaches them, which it tries four times a second. Status names them; install the backup there. |
| Former hosts start again, and a bank still has their addresses | The rollout record names the restore, and they refuse every bank that has this record. Reopening waits for that record. |
| The backup's model versions have another signing key | The plan refuses. Use `backup restore`. |
| A plan is used for a second restore, which would reuse its generation | `install` refuses on a node that has run under it |
| Vectors or term indexes of the former rows remain | `install` removes them |
| A late retry of a write | Keys are restored with their shard: a write before the backup is still deduplicated, and a later one is applied again |

Idempotency keys include the shard's number, so they deduplicate only with an unchanged shard count. Backups by commit 4c9f90c or earlier name no log position.

## What happens to an earlier generation's state

A shard that has lost writes assigns their log indexes and row numbers again.

| From an earlier generation | What happens to it |
|---|---|
| A disk that returns later | It joins if the new generation continues its whole log. Otherwise it never votes or serves, and its data is not deleted. Status names it. It may hold the lost writes, so `replace` needs `--accept-data-loss` for that node, and for any that does not answer, until the other nodes prove the site open. |
| Vectors, segments and term indexes of lost rows | A node that has kept a part of the shard restarts its process once, and discards them and its retired index. Nodes copy vectors and segments only within a generation. |
| Revisions | All revisions of the shard jump to a number of 16 digits, beyond every earlier one. An approval of an earlier revision gets 409. |
