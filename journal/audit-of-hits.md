# The audit log records the hits that a member received

## Problem

A bank could show who had searched it, but not which documents they had found. Node CPU per exchange limits the consortium, and the record of a foreign
search was written during the scan, before any hit was known.

## Options

| Option | Cost | Loss in a crash |
|---|---|---|
| **One record after the scan, which the reply waits for** | One record and one wait, as before. The wait no longer overlaps the scan. | None |
| A second record that the reply waits for | Twice the records and purposes, and the same delay | None |
| A second record that nobody waits for | Twice the records, and no delay | The hits of the last block, although the member has them |

Only the first was built: a record of a disclosure cannot be recomputed. A cancelled search is recorded without hits. One that is in its scan at a crash is no longer recorded, and has disclosed nothing.
The delay is, by calculation, the shorter of the scan and the wait for a block, which is up to 5 ms plus one sync. The machine was too busy to measure it; [audit-waits.md](audit-waits.md) does.

The ids are copied from the hit block into one MessagePack value in C, and decoded only when the log is read. Storing the block itself would add 16 bytes per hit, and tie the log to a wire format.

## Measurements

`benchmarks.node_load --documents 5000 --rates 1500 --duration 8 --cores-per-node 1`, alternately with the parent commit, on a machine with a load average near 50:

| | Before | After |
|---|---|---|
| CPU per exchange, without the scan, in µs | 575, 448, 414 | 543, 450, 435 |
| Log bytes per query, with that benchmark's mix of k | 74 | 368 |

The change in CPU time, -6% to +5%, is within the noise. The log's growth is the real cost. Compressing blocks was not tried.
