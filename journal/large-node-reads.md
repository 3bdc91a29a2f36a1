# Reads on a node whose data exceeds its page cache

## Problem

With 15M rows on a node, the term index and the documents are partly on disk. A lookup in evicted pages blocked the event
loop, and with it every other search and the node's leases. An identifier added about 3 ms to a query
([site-profile.md](site-profile.md)).

## Changes

Only the later read was measured by itself.

- Above 2M rows, a search that needs terms or documents runs in the scan pool, however cheap its estimate. Above 1M rows,
  a lookup releases the GIL. A gateway's later read of rows runs in a thread too: at 3,900 queries/s, 4.6% of the queries were slow
  with that and 5.3% without, which is within the noise.
- Word hashes are uniform, so a segment with 65,536 keys or more is searched by interpolation. That reads two or three pages
  where a binary search reads ten.
- A reopened database had not kept its options. rocksdict substitutes the saved ones unless the column family is named, and
  RocksDB's log then showed a block cache object and no Bloom filter policy.

## Smaller blocks

One million documents, read at random from the page cache, without a block cache. CPU time per document, single runs on a
busy machine:

| Blocks | Write, us | Read, us, at 5 / 30 / 128 per call | Disk, B | Index in memory, B |
|---|---|---|---|---|
| **4 KiB, LZ4** | 7.5 | 10.8 / 8.7 / 8.7 | 470 | 4.3 |
| 2 KiB, LZ4 | 8.8 | 9.7 / 6.3 / 6.3 | 487 | 7.0 |
| 1 KiB, LZ4 | 9.1 | 9.6 / 8.8 / 9.3 | 514 | 10.9 |
| 1 KiB, uncompressed | 6.2 | 9.2 / 7.3 / 6.8 | 609 | 10.9 |

The reads are not ordered by block size, so the noise is as large as the gain, while the costs in disk and memory are
certain. The size stays at 4 KiB. No variant was run under load.
