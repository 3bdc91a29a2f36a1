# An abandoned restore left chunks that no delete removed

**Found by** a tester.

**How it showed.** `backup restore` was interrupted, and `backup accept-loss` abandoned it. After an acknowledged deletion of every record, searches still returned
`record-99#chunk=15`. Other runs served the last imported record without its last chunks.

**Cause.** Pages, frames and log entries all cut records, and four entries are in flight. A delete probes consecutive chunks, and stops at the first absent one.

**Fix.** An abandoned import is a kept shard without a backup id. Its leader reads the shard, deletes the rows that belong to no whole record, and then records an id.
`policy reopen` gets 409 until then, and a new leader continues. Release 0.2.0 left the same state, so its shards are repaired too, at feature level 1.
A first chunk alone may be a legacy row. It is removed only if it was imported and, once every shard has sent its links, no `ID#N` exists.

| Option | Why not |
|---|---|
| Import each record's chunks in order | It closes the gaps, but the last record stays truncated. A backup of a site that 0.2.0 restored has its chunks out of order. |
| Cut pages and frames only between records | Earlier backups, posted frame by frame, still cut them |
| Let a delete scan for every `ID#chunk=N` | A partial record would still be served, and every delete would pay |

**Cost.** Abandoning an import reads all documents of the shard once. **Left:** a legacy row can lack some of its chunks. They are separate, linked documents, so a delete removes the rest.

The tester's script now needs `--accept-revived`, because it restores the same backup after deleting all records.

**Test.** `test_abandoned_import_keeps_only_whole_records` in `tests/backup/test_partial_restore.py`.
