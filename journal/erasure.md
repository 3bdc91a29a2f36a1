# Erasure

**Problem.** After a delete, the canary test found the text in RocksDB's table files, and the vectors in the
columns of the active and the retired index. Before a flush, the text is in the shard logs.

Encrypting each document under its own key and destroying the key would avoid rewriting the tables, but the
keys would need erasing from the same kind of store, and every read would pay. It was not built.

## What a plain compaction leaves

Each of these is now a test in `tests/erasure`:

- With a RocksDB snapshot open, a compaction keeps the deleted value and moves it to the bottom level beside
  its tombstone. A pass waits for older snapshots, and forces the bottom level.
- An open iterator keeps replaced files on disk. A pass waits until they are gone.
- A database copied from a peer brings the peer's unerased files. Progress marks name the database copy.

Found by reading the code: a backfill job wrote its vectors without checking again that the rows were live,
so a delete during the job could put a vector back after the pass. And repeating `purge` jobs until none is
planned never ends under continuous deletes; one job planned after the pass began is enough.

`compact_range` in rocksdict releases the GIL: while 200 MB were compacted in 0.69 s, a Python thread that
slept 1 ms at a time was never delayed beyond 4.4 ms. So compaction runs in a thread of the node.

## Measured

On a shared machine with a load average of 40 to 60, a forced pass after deleting 1% took 0.27 s for 2,000
documents and 7.0 s for 100,000, where it ended with the segment rebuild. Straight after loading those
100,000, it spent the first 14 s in the term index and had nearly finished at 18 s. A benchmark run with
200,000 documents did not finish within its 130 s limit. Search latency during a large pass was not measured.

## How each kind of file is erased

| Where | How |
|---|---|
| Shard logs | All applied entries are removed |
| RocksDB: text, metadata, backbone features, training pairs and feedback, a deleted watch, and an ended [access request](../docs/how-to/access-requests.md)'s content, justification and note | Compacted through the bottom level |
| Ended access requests for a deleted or private document | `document_id` becomes empty |
| Term index | Segments with dead rows are rewritten |
| Vector columns | Zeroed and fsynced. Disk blocks without a live row are freed. |
| Index segments | Those with dead rows are rebuilt, with a new codebook, or removed if their index is still being filled. An older segment is never copied from a peer. |
| The retired index | Removed, so a later rollback to it embeds every row again |
| A database copied from a peer after a pass | Another pass starts at once, and the receipt waits for it |
| A quarantined database | Removed once its replica has a copy from a peer; no receipt is issued before |
| Files of a killed restore, snapshot transfer, build or training round | Removed when the node starts |
| A running search's or read's view | Revoked after 2 s. A read that still needs a deleted document then fails with the retryable `unavailable`. |
| Snapshots in transit, a training round's scratch files, a running backup's view | The pass waits until they are gone. A round ends within `round_timeout_s`. A backup is ended a quarter of `erasure_deadline_s` after the pass began. |

After `erase` has ended without a receipt, the nodes that reach their shards' majorities carry on. They keep the training pairs of texts that are
overwritten after the command has ended. The JSON receipt has each replica's log index.

## Scheduling a pass

A node starts a pass every `erasure_deadline_s / 2`, and a site's nodes are staggered. The deadline therefore
holds while a pass takes less than half of it. The schedule survives restarts. A failed pass is repeated. A node
that cannot reach its peers erases the deletes that it knows, and runs another pass once it has caught up.

An overwritten text's training pairs and the ids in access requests are removed through the shard's log, which needs its majority. Those of an available shard
are removed even while another shard lacks its majority. Saving the earlier text again restores its pairs only until the next pass.

An erasure is *overdue* when a node's last complete pass began more than `erasure_deadline_s` ago. `tenbridge status`
then lists a problem with the step that holds it up, `tenbridge_erasure_overdue_seconds` is above 0, and
[ErasureOverdue](../docs/how-to/runbook.md#erasureoverdue) fires.

With no new dead rows, a pass only truncates the logs, and waits for a running round or snapshot transfer. Otherwise it rewrites the database of each affected
shard one table file at a time, and a scheduled pass pauses three times as long as each file took. A forced pass makes no pauses.
A replica that was down during a pass catches up from a snapshot.

The low-priority worker rebuilds the index segments. A forced pass, or one that has run for a quarter of `erasure_deadline_s`, uses a separate worker
of normal priority, which competes with searches. A running build of the same index starts again there, once no training job is running.
All other background work keeps its low priority.

`pytest tests/erasure` plants canary texts, and searches every file of a cluster for them and for their
vectors' bytes, before and after.
