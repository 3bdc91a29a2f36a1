# The finalisation deleted legacy chunks, and kept deleted ones

**Found by** a tester of mixed releases, before any release had this code.

**How it showed.** Split rows of earlier builds with a true `metadata.private` and no `chunk_count` lost 3,142 of 40,000 further chunks in `upgrade finalize`, which exited with 0.
And a row that a client deleted during the finalisation kept up to 13 chunks, which no later delete removed.

**Cause.** The finalisation [put each such document again](stored-metadata-flag-stays-shared.md). A put of `ID` replaces its record, so the leader's cleanup deleted the chunks `ID#N` that were not yet put again.
A put of `ID#N` gave it a new row, which a concurrent deletion had not selected.

**Fix.** A log command makes the rows private where they are. It assigns no row and replaces no record, and so needs no embedding either.

**Rejected.** Putting them with the older command that queues no cleanup. The chunks would still get new rows.

**Cost.** One command at feature level 2. A first version kept these documents' revisions, and a tester showed that a conditional put with the former flag then shared one again.
A second added 2^52, and another tester saw the revision fall at the next put. They now take the next row's revision, for which a replica keeps their rows in memory (`tests/storage/test_hidden_rows.py`).

**Test.** `test_finalisation_keeps_the_rows_of_the_split_records_that_it_hides`.
