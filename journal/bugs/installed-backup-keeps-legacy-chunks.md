# After a restore from nothing, legacy chunks survived private puts and deletes

**Found by** a tester.

**How it showed.** Split rows of c6df0b5 were made private while a backup ran. After a restore from nothing and the repeated puts, another bank found 12 of their chunks, also after a delete.

**Cause.** Shards are exported one after another, so the backup held a chunk from before the put and its row from after it, without a link.
Only a shard that refused writes sent its links, and an installed shard accepts writes at once.

**Fix.** Every shard sends its links once per closure. The same gap existed where the row's shard had lost links and the chunk's shard was intact.
The job no longer starts again when the shard gains a row, because a put or an import links its own chunks.

**Cost.** One scan of the ids per shard and closure, and one log entry per 2,048 split rows. Writes of upgraded ids get 503 until it ends.

**Test.** `test_installed_backup_links_a_legacy_chunk_that_precedes_its_row` in `tests/backup/test_partial_restore.py`.
