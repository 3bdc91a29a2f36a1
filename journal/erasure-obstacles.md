# Erasure must not depend on its readers

## Problem

A pass waited until RocksDB had no older snapshot. rocksdict releases a snapshot with its last reference, and a
cancelled search left its readers in a reference cycle. The pass then waited for a garbage collection, past its
deadline, while status showed no problem.

## Options

| Option | Judgement |
|---|---|
| Break that cycle, or close readers explicitly | Every present and future caller must get it right |
| Call `gc.collect()` in the pass | Pauses the event loop, and does not help with a reader that is really referenced |
| No snapshots | Every search that overlaps a delete of one of its hits would fail |
| Revoke older snapshots after 2 s (chosen) | Needs nothing from callers |

Rows are immutable, so a reader uses its snapshot only for rows that were removed after it was opened. A revoked reader
still reads every live row. Only a read that outlasts the 2 s, overlaps a pass and needs a deleted row fails, and it
can be retried. The term index keeps readers for rows that it has yet to index, so revocation follows its purge.

A backup is not revoked, because a long one could then never finish. It is closed explicitly when it ends or is idle.
If it outlasts the deadline, the erasure is reported as overdue.

## A failed compaction

rocksdict discards the status of `compact_range`. The pass read `rocksdb.background-errors`, which accumulates, so one
failure failed every later pass. The obvious fix, comparing the counter before and after, would issue false receipts.
With the output files linked to targets that cannot be written:

| Failure | Counter after three attempts | After removing the links |
|---|---|---|
| No space | 1, 2, 3 | The compaction succeeds |
| The file cannot be created | 1, 1, 1 | RocksDB skips the compaction, and the counter stays at 1 |

So the pass also requires that every file that starts in the range has been replaced.

## A mark that outlived its database

A pass skips the rows up to its previous mark if the database's directory has the same name. Names are generation numbers,
which restart when `documents/` is lost. A second copy from a peer was again named `1`, and the receipt was issued with the
text in it. A start now invalidates each mark that is ahead of its database, before any copy can arrive.
