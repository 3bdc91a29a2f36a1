# Linear deletes

## Problem

Deleting a site's oldest documents took quadratic time on every replica's event loop. Each delete sought its training
pairs with an unbounded iterator, which ran on into the records and skipped every deleted one.

## Change

Prefix scans have an upper bound. A seek still reads a block per level, because there is no block cache, so a
2 MiB bit filter of the ids with pairs avoids most seeks.

CPU time of applying deletes of the oldest half to one shard, 256 per entry. The machine was overloaded, so the figures
are indicative.

| Code | Documents | Pairs | µs per document: first tenth | Last tenth | Longest entry |
|---|---|---|---|---|---|
| Before | 20,000 | 0 | 214 | 5,326 | 1,412 ms |
| After | 500,000 | 0 | 5.6 | 6.4 | 2.5 ms |
| After | 500,000 | 100,000, on the oldest | 41.5 | 7.0 | 31 ms |

[operation-times.md](../docs/performance/operation-times.md#mass-deletion) has the figures on a running site. An earlier run at 4M on 16 vCPUs gave 101,200 documents/s.
In the run by case, 8 of 122 searches were refused as overloaded after the load and before the first delete; we did not find out why, and suspect
index builds of the three nodes on the shared cores. A run with 4M documents loaded twice filled its 23 GB of free disk, and gave no figure.

## What failed

- Filling the filter at start made a damaged block of pairs fail the opening of the database, which an existing test
  caught. Each delete now reads as many stored keys into the filter as it has ids.
- rocksdict keeps only a pointer to an iterator's bound. The first version passed a temporary, and scans then ended at
  arbitrary keys. A trial with a literal had hidden this.

## Left unchanged

| Cost | Measured | Why it stays |
|---|---|---|
| Each entry that removes rows copies the liveness bitmap | 7 µs at 1M rows, 45 µs at 8M | About 3% of a full entry's 1.4 ms at 8M rows per shard |
| Level 0 is also scored by its size against the 32 MiB base level, so a bulk load compacts after two flushes, not eight | 7.8 and 7.9 µs of CPU per record; 6.8 and 7.2 with a 256 MiB base (3M records, RocksDB alone) | `site-profile.md` measured this very configuration, and found it better than the one before. The small opposite difference here needs a quiet machine. The count of eight still governs small flushes. |
