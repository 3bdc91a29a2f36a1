# A restore left chunks of a private row shared

**Found by** an independent test of the recovery from lost data.

**Symptom.** A row was loaded between a loss and `backup restore`. If a private row had grown, its new chunks stayed shared. If a
row had been shortened, its former chunks came back, shared even if the row had become private.

**Cause.** The restore decided per id, not per row, and the loader cannot delete a chunk that is lost.

**Options.** Skipping the chunks of every row whose first document is newer would lose them after a put through the API, which
replaces only that document. Tombstones for all possible chunk ids are unbounded.

**Fix.** `load` stores `chunk_count` in a row's first chunk. Before it restores a batch, the gateway reads the newer first chunks from
their shards. It drops the chunks beyond that count, and makes the others private if the row is. If the backup makes a row private
whose put had no flag, the gateway first makes that row's live chunks private, so that a repetition completes an interrupted restore.

**Cost.** One optional field in a document line and record, and a lookup per batch that has chunks or private documents.

**Test.** `test_row_that_is_loaded_before_a_restore_has_its_flag_and_no_former_chunk` in `tests/backup/test_newer_backup.py`.
