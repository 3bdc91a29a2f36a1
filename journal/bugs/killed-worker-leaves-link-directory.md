# A killed worker left its link directory

**Found by** a tester, who killed a worker while it opened a shard's database: two of two aimed kills left a directory in `$TMPDIR`, and 78 random faults none.

**Cause.** `open_foreign_database` links the database's files into a temporary directory for a few milliseconds, and only its own process removed that. The links hold no text.

**Fix.** The directory lies beside the database, and the node removes any at its start. A build ends its local backfill at the worker's first death, so few can accumulate.

**Test.** `tests/storage/test_database.py::test_killed_reader_leaves_no_link_directory`.
