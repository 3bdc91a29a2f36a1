# Replacing a row with all of its chunks

## Problem

The loader removed old chunks by deleting the rest of each loaded case. So a file with one new note deleted its
case's history, a row that moved to another case kept its old chunks (shared, even if the row became private), and the
chunk `INV#2` overwrote a real row of that id. A put without `private` shared a private document.

## The absent flag

A new log command resolves it when the entry is applied. A read at the leader before proposing would race with the
entries in flight. The command rewrites the record, because reads and backups take the flag from there. It needs no
barrier: it never hides a document that was shared.

## Finding a row's chunks

These were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| New chunk ids that route to the row's shard, and one entry per row | Atomic, but changes every documented chunk id, and stored chunks would still need a second mechanism |
| A chunk count in the first chunk | Lost with that chunk, and absent from stored data |
| Probing `ID#2`, `ID#3` until an id is unknown | An interrupted load leaves gaps |
| An index by parent id in RocksDB | One seek per row and shard, and a migration |
| An index in memory, built at the first lookup | Exact, and 16 bytes per chunk at the leader. No cost at start or per entry. |

The order of writes is: further chunks, deletes, first chunks, copies under former ids. The first chunk carries the
row's flag and the evidence for unmarked chunks, so any interruption leaves what a repetition needs. Rows are
validated before that, since a refusal after the deletes would lose text.

Records now say whether they are chunks. For older ones that is undecidable: a real `INV#2` with the case and metadata
of a long `INV` equals a chunk byte for byte. The rule in `stored_rows.py` takes it for one. A chunk that the first
release had already orphaned in another case looks like a real document, and stays.

## Colliding derived ids

| Option for `CASE/n` | Verdict |
|---|---|
| Ids from a hash of the content | An edited row would leave its old copy, and lose its flag |
| Appending after the stored rows | The same, and a repeated load would duplicate |
| Rejecting a row that would replace other content | Chosen: an edit and a new row cannot be told apart |

| Option for `load jan`, then `load feb`, each with `notes.txt` | Verdict |
|---|---|
| The directory's name in every id | Changes the documented ids, and a moved export would leave its old copies |
| Keeping both, as within one command | A nightly export into a dated directory would leave each old version searchable |
| Rejecting every changed text | Refuses the reload of an edited file |
| Storing a digest of the path, and rejecting other text from another path | Chosen. It is a field of the record, so filters and released metadata are unchanged. |

## Cost

60,000 rows of 350 characters, one run each, on a machine with a load average of 35 to 50 on 32 cores. Indicative only.

| Load | Before: wall, loader CPU | After |
|---|---|---|
| New rows | 8.7 s, 2.6 s | 9.5 s, 3.2 s |
| The same rows again | 7.6 s, 2.5 s | 9.4 s, 3.2 s |
| Again, with `--replace-cases` | | 13.6 s, 3.9 s |

## Later changes

The rule for unmarked chunks was replaced (`bugs/unmarked-chunks.md`), and the checks described in the other `bug-*.md` files of the loader
were added. Their joint cost, for 60,000 rows of 350 characters in 12,000 cases, one seventh private and the rest without a flag, with 4 shards.
One run each, at a load average of about 19 on 32 cores.

| Load | 4c9f90c: wall, loader CPU | After |
|---|---|---|
| New rows with numeric ids | 2.4 s, 2.1 s | 6.0 s, 5.0 s |
| Again, with `--replace-cases` | 3.1 s, 2.5 s | 8.4 s, 6.4 s |
| New rows without ids | 3.9 s, 3.2 s | 8.1 s, 6.5 s |
