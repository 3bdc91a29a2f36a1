# A load wrote on the strength of an earlier read

**Found by** an independent test of the clients. Two simultaneous loads of different rows without ids overwrote each other, and both
reported them as saved. A chunk that was moved to `ID#02` came back after its case had been deleted.

**Cause.** A put could not depend on what the loader had read.

**Fix.** A line can carry `if_exists`, which the shard checks when it applies the entry. New derived ids require absence, and rewrites of
stored documents require presence. A moved chunk is first saved empty, its original is read again, and only then is its text saved.

**Options and limits.** A lock file would cover one machine, and let a paused load block others. Reading back misses a load that ends before
the other writes. The losing load can leave further chunks behind the winner's row; it then exits with 1. A case deletion that reaches the
copy's shard before the empty copy, and the original's only after the second read, [needed a second pass](case-deletion-misses-moved-chunk.md).

**Cost:** a new field in the API, the wire protocol and the log entry. **Test:** `tests/loading/test_numbered_rows.py`,
`test_row_replacement.py` and `test_site_requests.py`.
