# A failed read of a mapped index file killed the node

**Found by** the test of known issues. A full tmpfs, or a vector file truncated under a running node, ended the node with SIGBUS and an empty log.

**Cause.** The kernel reports a failed page fault only by that signal.

**Fix.** Vector files and term segments register their address ranges with a handler. It maps zeros over the 2 MiB around the failed
address, and the read continues. Zeros fail their [checksums](index-damage-while-running.md), so the ordinary repair follows, which maps the file
again. Any other SIGBUS still ends the process.

Prefaulting with `MADV_POPULATE_READ` was rejected: a page can be evicted and fail later, in a search.

**Cost.** One unreadable page discards up to 2 MiB of vectors. A real bad sector was not tested. If the sector also refuses writes, or the file system stays
full, the replica stays incomplete and logs the error.

**Test.** The `truncate_file` cases of `tests/process/test_index_damage.py`.
