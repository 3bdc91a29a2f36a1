# A killed worker leaves its link directory

**Open.** A tester found it by killing a worker while it opened a shard's database: two of two aimed kills left a directory in `$TMPDIR`, and 78 random faults none.

**Cause.** `open_foreign_database` links the database's files into a temporary directory for a few milliseconds, and only its own process removes that. The links hold no text, and the unit's `PrivateTmp` removes them when the service stops.

**Not attempted.** A directory below the node's own, which the node empties when it starts a worker, should fix it.

**Test.** `tests/storage/test_database.py::test_killed_reader_leaves_no_link_directory`, an expected failure.
