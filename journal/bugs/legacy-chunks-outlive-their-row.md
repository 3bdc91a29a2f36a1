# Legacy chunks outlived a write of their row

**Found by** a review of the tests, which recorded two expected failures.

**How it showed.** An earlier release saved a row's first chunk last, so its interrupted load left `ID#2` without `ID`. An acknowledged put of `ID`, and every later delete, kept that chunk shared.
And if a gateway failed between a row's own entry and the deletion of its chunks, they stayed until the client repeated the write.

**Cause.** The row's shard guessed from row numbers and tombstones whether other shards held chunks. Only the gateway deleted them.

**Fix,** from feature level 2 on.

- A shard with upgraded, imported or lost rows treats every id as linked. Its leader has all shards send their links, and then logs that they are complete. From there on it guesses nothing. A loss repeats this.
- An entry that writes a linked id also queues it. After 1 to 2 s, the leader deletes the chunks of the ids whose link is still pending, in every shard. It spares the rows that clients have put since the upgrade, so it cannot overtake a later put of `ID#2`.

| Option | Why not |
|---|---|
| Convert legacy rows to records | It changes chunk ids, which removes training pairs, and would hide real rows such as `INV#2` |
| Refuse writes until the links are complete | Asking all shards meanwhile is as right, and refuses nothing |
| Key the queue by id, and let the gateway remove its items | Each scan would step over all deleted keys of a bulk load |
| Delete the chunks before the row | A failed condition would lose them |

A mistake on the way: once the links were complete, a shard that had received none skipped its own pending links. The storage test below caught it.

**Cost.** One scan of the ids per shard. A write of a linked id stores that id for about 2 s, and each second with such writes adds a log entry.
In return, the first write of an upgraded id without chunks needs only its own shard.
**Left:** an unacknowledged write is not atomic across shards. Its chunks stay visible until all shards are up.

**Test.** `tests/records/test_inherited_chunks.py`.
