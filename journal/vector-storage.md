# Where vectors live, and who embeds them

## Problem

A vector can be absent from a replica for six reasons: a new model version, a late site, a rollback, a
snapshot installation, a corrupt file, and a crash before the page cache was written. The first design gave
each its own procedure: a backfill that builds immutable segments and copies them, a tail kept in RocksDB, a
snapshot that carries segment files, and a protocol that distributes one codebook to a site's nodes.

## Options

1. **Segments built once and copied.** Each row is indexed once per site. It needs a codebook protocol, and
   agreement on segment boundaries while writes continue. Per-shard segments also stop a node from scanning
   its shards as one list. Not built.
2. **Vectors shared, search structures local.** Rows are immutable and numbered alike on all replicas, so the
   vector of (shard, row, digest) never changes. One flat file per shard and digest holds it, with a checksum
   per row that also marks presence. "Which live rows lack a vector?" then covers all six cases, and a
   replica refuses a version while the answer is not "none". The price is that each replica assigns its own
   rows to inverted lists: three times the indexing CPU, but still one embedding, which is the part that
   takes hours with a production encoder.

We chose 2 on reasoning, not on a measurement of 1. It removes fsync from the vector path: a lost vector is
recomputed from the text, which the log protects.

## Sharing the backfill

Blocks of 1,024 rows are owned in rotation. A first sketch had each replica embed its own blocks and poll for
the others; it needed separate rules for an owner that is slow, dead or ahead. Asking the owner to *provide*
a block, with a one-second "pending" reply, needs only one rule: on silence, ask the next replica.

## Facts checked in rocksdict 0.3.29

| Question | Result |
|---|---|
| Does `Snapshot[key]` ignore later writes? | Yes. Creating one costs 0.3 us, so each search opens its own. |
| Do `flush` and `compact_range` release the GIL? | Yes: another thread stalled at most 1.4 and 2.0 ms. |
| Does `Checkpoint.create_checkpoint`? | No: 93 ms with 300,000 unflushed keys. We flush first. |

RocksDB's own write-ahead log is off. The shard's log already is one, and it is truncated only after a flush.

## Copy-on-write liveness

Clearing a bit in place lets a scan in another thread miss an overwritten document: the old row is cleared,
and the new row lies beyond the scan's row count. Each removal therefore copies the bitmap, which is 470 kB
for the largest shard.
