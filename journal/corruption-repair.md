# Repairing damage that is found while a node runs

## Problem

Files were verified only when they were opened, and RocksDB verifies a block only when it reads it. A review of
the node found these consequences:

- A damaged block of document text opened without an error. Every read of it failed from then on.
- If a write reached such a block, the node exited, and did so again when it replayed the entry.
- A snapshot is a set of hard links, so a leader copied its damaged block to every replica that it refilled.
- A damaged vector gave wrong scores until the next start, and a peer stored its copy under a new checksum.

## Databases

| Option | Assessment |
|---|---|
| Verify the whole database at start | Finds nothing that happens later, and every start pays for a full read. |
| Swap one replica inside the process | Keeps the other shards serving, but needs a second path for stopping a replica's tasks, readers and indexes. Not built. |
| Mark the database and exit | Depends on a supervisor, and the local launcher has none. |
| **Mark the database and execute the process again** | Reuses the start-up path, which already refills an empty disk. |

The cost is that the node's intact shards restart too, and a starting replica waits for all its peers. So after a
failed read the restart waits until all peers are connected. A failed write cannot wait, because the log has
stopped.

Automatic quarantine brought a new danger. A search that fails over reads the same document on all three
replicas. If all held the same damaged block, all would be quarantined, elect a leader among three empty logs, and
serve an empty shard as complete. Two rules prevent this:

- A leader reads every block of a snapshot before it offers it. Creating a verified snapshot of 200,000
  documents of 500 bytes took 0.34 s.
- A replica with a quarantined database borrows a log position just above the empty log's. It then neither
  campaigns nor votes for an empty candidate.

## Vectors

A block is verified before it is sent to a peer. A background scan verifies 8,192 rows per second and node, which
took 0.37 ms of CPU time at 128 dimensions. At that rate 10 million rows take 20 minutes, during which a damaged
row can still be scored. Verifying each hit during the search would close that window at a cost to every query;
it was not built. Smaller nodes now scan more slowly ([write-cost.md](write-cost.md#polling)).

## The rollout record

The databases have no write-ahead log of their own, so a crash returns them to their last flush, up to five minutes
earlier. The node then arranged its two index slots for an old record and deleted current indexes as retired. The
record now has its own file, which is read before the log is replayed.

All times were measured on a shared 32-core machine.

## Verifying a snapshot without stalling searches

In a consortium run at 40M documents, a site was missing for 2.1 s just after an empty node joined it. Each of its two
peers was then verifying four snapshots, which on those databases took 2.0 s with the GIL held nearly throughout. Yielding
every 512 keys only passed the GIL to another verification.

Verifications now run one at a time, for 0.3 ms between pauses of 0.3 ms. Four databases of 400,000 keys, two runs each:

| | Verification, s | 20 socket exchanges in another thread: median, ms | Maximum, ms |
|---|---|---|---|
| Before | 2.1, 2.3 | 7.0, 5.8 | 27, 41 |
| After | 4.4, 4.6 | 0.9, 0.9 | 4.9, 2.8 |

The consortium run was not repeated with this change.

## Intervals and checks

| Damage | Found | Repair |
|---|---|---|
| Shard log | At start, or when an entry is read back, which stops the node | At start, invalid records are ignored and the replica [catches up](../docs/internals/replication.md). |
| Document database | At start, or by the read, write, compaction or snapshot that reaches the block | The database is quarantined and copied from a peer. See below. |
| Vectors | At start, by each search, build or copy that reads them, and by a scan of the active version that takes 10 minutes, but runs at 1,024 to 8,192 rows/s per node | Damaged rows are copied from a peer or embedded again. The replica does not serve meanwhile. |
| Search segment | At start. A running node searches a verified copy in memory. | Discarded and rebuilt. Its rows are scanned exactly meanwhile. |
| Term segment | At start, and by each search, case deletion or merge that reads the block | [Built again](../docs/reference/filters.md#the-read-limit) from the documents. |
| Weights | Whenever the file is loaded, backed up or downloaded; otherwise every 30 s for the active and building versions, and hourly, at 24 files per minute, for the others | Fetched again from a peer or a coordinator, which relays them from other sites. Loaded weights are a verified copy in memory. |

A truncated vector file or term segment, or a page that the disk cannot read, is repaired in the same way. A node waits for all voters before it restarts,
because a starting node waits for them. Damage to RocksDB's `MANIFEST` leaves a database without entries that its log has discarded.
A shard's only replica assigns the rows of a lost log tail again, so at every start its node removes the vectors and segments of rows beyond its database.

| Command | Checks |
|---|---|
| `pytest tests/process/test_damage.py` | Each case above on a running cluster |
| `pytest tests/process/test_index_damage.py` | Index files that change under a running node |
| `pytest tests/storage/test_corruption.py` | Flipped bytes in every file of a database |
| `pytest tests/process` | [P1 to P10](../docs/reference/guarantees.md) and the other failure scenarios, on real processes |
| `pytest tests/process -m slow` | A replica frozen for 60 s; memory and disk over 50 rounds |

## Quarantine and intervals as implemented

The node restarts itself; after a failed read it first waits until all voters are connected. It renames the database to `documents/shard-N/corrupt-G`,
copies a verified snapshot from the leader, and deletes the quarantined copy once it has caught up.

If every replica of a shard is quarantined, the shard stays unavailable and the site is listed as missing. [Restore it](../docs/how-to/backup.md) from a backup.

A shard's only replica is never quarantined, and fails the requests that read a damaged block. It stops, and deletes no table file, if it cannot open or update its
database, or if that lacks entries that the log has discarded. If it loses the tail of its log, it [closes the site](../docs/how-to/backup.md#reopen-the-site).
Every start of such a node removes its retired index, so a rollback afterwards embeds every row again.

| Damage | Found | Repair |
|---|---|---|
| Shard log | At start, or on a read, which stops the node | The replica [catches up](../docs/internals/replication.md) at its next start. |
| Document database | At start, or on a read, write, compaction or snapshot | It is quarantined and copied from a peer. |
| Vectors | At start, on a read, or by a scan that takes 10 minutes, within 1,024 to 8,192 rows/s per node | Rows are copied or embedded again. The replica does not serve meanwhile. |
| Search segment | At start | It is rebuilt, and its rows are scanned exactly meanwhile. |
| Term segment | At start, or on a read | It is [built again](../docs/reference/filters.md#the-read-limit). |
| Weights | On a read; otherwise every 30 s, or hourly for versions that are not active or building | They are fetched from a peer or a coordinator. |
