# One snapshot per node state

## Problem

A node cached search plans in a dictionary that five places cleared. A plan holds liveness bitmaps, so a missing clear
would return a deleted document (P3). A review found none missing, but no test would have detected one.

## Options

| Option | Cost | Result |
|---|---|---|
| Publish a snapshot after every entry | One snapshot per entry, even without searches | Not built |
| Compare each plan with the current state | Work per shard in every search | Not built |
| Discard the snapshot on a change, and create it in the next search | One assignment per entry; one snapshot per change that a search follows | Chosen |

These costs are counted, not timed. The object that changes reports the change (`on_change` of `ShardState`,
`VersionIndex` and `ShardTerms`), so its callers cannot omit that. Leases are not part of the snapshot, because they expire
without a change.

## Test

`tests/node/test_snapshot.py` applies 17 kinds of change to a real `LocalShards`. Removing the callback of the shard state
fails 4 of its tests, that of the vector index 3, and that of the term index 1. Removing the direct invalidations in
`LocalShards` fails 7.
