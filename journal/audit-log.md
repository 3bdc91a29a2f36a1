# Auditing every search at 40 sites

## Problem

Each query is recorded at the asking gateway and at 39 other sites: 120,000 records a second at the target rate.
The budget is 5% of the search cost. One microsecond per query and site is already 0.12 cores.

## Design

The gateway encodes request ids, pseudonyms and purposes once per batch, as one opaque field that is the same for
all sites. A node appends that field to a byte buffer, unread, with the time and the caller's certificate name.
Once a second a thread hashes the buffer, writes it and fsyncs it. Records are decoded only when an auditor reads.

`python -m benchmarks.audit_cost` replays those calls, counting the CPU of all threads, for the worst case of one query
per batch. The machine was shared, with a load average near 55 on 32 cores.

| Process | Records per block | CPU per block | Per record | Bytes per record |
|---|---|---|---|---|
| Node | 1,000 | 1,073 us | 1.07 us | 72 |
| Gateway | 75 | 1,086 us | 14.5 us | 238 |

For 40 gateways and 120 nodes that is 0.17 cores, or 57 us per query.

It is a replay, not a comparison of whole benchmark runs with and without audit, and it omits the transport of about
30 more bytes per query and site. It stays under 5% while a search costs more than 1.2 ms of CPU in all; three
sites alone cost 1.9 to 9 ms in [search-fan-out.md](search-fan-out.md).

The simpler designs, as loops of one query per batch on the same machine:

| At a node | CPU per query | Cores for 120,000 records/s |
|---|---|---|
| Append the opaque field, without the block write | 0.55 us | 0.07 |
| Decode it; hash and write one JSON line per query | 4.0 us | 0.48 |
| The same, with an fsync before each reply | 106 us | 12.8 |

## Other choices

- **No hits in the owner's record.** Ten ids per query would multiply its size, and the owner does not know which of
  them reached the merged list. The cost: an owner sees who searched how often, but not which documents were probed.
- **No query text by default.** Queries quote names and account numbers, and erasure cannot edit a hash chain. The
  keyed digest shows which searches were the same. `record_query_text` turns the text on.
- **One chain per process, not the replicated log.** Search must not depend on a write quorum. The cost: a lost disk
  loses its log, and a crash about a second of it.
- **Refuse when the disk fails.** At first a process served on, and counted the records beyond a buffer of 64 MiB. Nothing
  showed that in status or alerts, and a member could search unrecorded. Refusing costs less than feared: the error is
  retryable, so another node or gateway answers. Blocks and revocations still work, since a flood may be the cause.
- **Delete by age, and only after archiving.** The first limit, 16 GiB per process, held under three days at the target rate
  on three nodes. A size limit that refuses instead would stop a site that has free disk. A process that copies its own files
  would need the archive inside its sandbox, and would stall with it. So a separate command copies and marks them. The cost:
  a site that never archives fills its disk, after `DiskSpaceLow` has fired.
- **A fresh file at each start.** A damaged block is then never appended to or repaired. A damaged size field looks
  like an interrupted write, so the cut bytes are kept in a separate file.

Reading has no index. On a log of 1,000,000 records, verification took 0.5 s, a scan of 64 MiB for a request id
0.1 s, and the first page 3 ms. On a small running site, a query by request id over seven logs took 32 ms.

## Waiting, damage and size

Records are written and fsynced in blocks, which concurrent requests share. A write waits for its record before it starts,
and again for its outcome. A search waits at its gateway and at each other member's node.

- They do not wait while the disk is slow: from the moment a block's write has taken 50 ms until one takes less. A gateway does not wait in the
  last 50 ms of `timeout_ms`, nor for a search that it refuses before decoding it. A node waits at most a tenth of the remaining time.
- `verify` counts crashes. The bytes of an
  interrupted write are moved to a `.truncated` file at the next start. Until then, `verify` and `export` fail if they are zeros.
- A `.digests` file lists the durable blocks of each file. If one of them is missing or zeroed, or its file is gone and was not archived, `verify` and
  `export` report damage, also after a restart, and the intact ones are still exported. A copy of a running log can lack its newest blocks in
  this way, so copy logs with `audit archive`. A power loss can shorten the list. In a file without one, the blocks
  between two damaged headers are reported but not exported.
- A lost file's `.digests` file is archived too, so the archive reports the loss.

At 3,000 foreign queries a second, a site's nodes write about 58 GB a day between them if each query gets ten hits with ids of 12 bytes. A query takes 80 bytes
and its purpose, a hit 2 bytes and its id, and a block 121 bytes. A busy process writes a block every 5 ms.

## Cost

With three small sites on a shared 32-core machine and a median fsync of 1.1 ms, waiting for records adds 2 to 3 ms to the p50 of one
client's search or put. With 16 concurrent clients it adds 6 to 8 ms, which about halves their rate.

Release 0.1.0, which wrote one block a second, on a 32-core AMD EPYC machine that also ran other work, with `python -m benchmarks.audit_cost`:

| Audit | Cost |
|---|---|
| At a node, per batch, with hashing and writing | 1.1 us of CPU; 72 bytes for one query |
| At a gateway, per search | 14 us of CPU; 238 bytes |
| 40 sites at 3,000 queries/s, without any batching | 0.17 cores in all |
| Verify 1,000,000 records | 0.5 s |
| Scan 64 MiB for a request id | 0.1 s |
