# Vectors after a power loss

## Problem

Vector files were never synced ([vector-storage.md](vector-storage.md)). A simulation that discarded everything unsynced
left a site of 1M documents without answers for 40 and 141 s. A real kernel writes pages back after 30 s by default, but
that is a setting: the test machine's is 600 s. A migration writes 30,000 vectors per second, and none is in the log.

## Options

| Option | Verdict |
|---|---|
| Sync before a put is acknowledged | Not built: a second fsync in every put, for data that can be recomputed |
| Sync before each flush of a shard's database | Not built. The log's replay would then restore every put's vector, but RocksDB also flushes by itself, and a backfill needs a second rule. |
| **Sync every index that was written, every 2 s** | One rule for puts, backfills and copies. An idle node syncs nothing. |

The log still holds the vectors of all puts since the database's last flush. So a put's vector must be embedded again only
if the database was flushed in the last 2 s as well.

The backfill then has a few blocks to fill, but it visited every block, at one event-loop turn each: 39,000 turns at 10M
rows. It now finds the next missing row in the bitmaps.

## Measurements

`python -m benchmarks.interference DIRECTORY power-loss` kills all nodes at the end of a load. It zeroes each vector page
that `cachestat` reports as dirty or under writeback, and evicts every file from the page cache. That overstates the loss,
since a dirty 2 MiB page may be mostly on disk already.

Two sites with 1.3M documents in all shared four cores and one disk of a busy machine. The larger one had three nodes. The runs were not alternated.

| Build | Zeroed per node | First answer after the start |
|---|---|---|
| c6df0b5 | 343 MB | 28.5 s |
| Synced every 2 s | 34 and 19 MB | 4.3 and 4.8 s |

The skipping of complete blocks was not measured by itself. **A site of 10M documents was not measured,** for lack of disk space. Its re-embedding has the same bound,
but a start also reads every vector and term file to verify it, which grows with the site: about 1 kB per document and node.
