# An erasure hid an overwritten match from a running search

**Found by** the independent test of the core. An exact phrase search returned no hit, with full coverage, if the matching document was
overwritten and an erasure ran during the scan: about 14 of 18 searches.

**Cause.** A scan's snapshot holds only the old row. The erasure cleared that row's presence bit, and the native scan skipped such rows
silently. Discarding a corrupt vector during a scan did the same. Also, a filtered scan chose its segments when it reached the
index, so it could get a segment that was built after its snapshot and lacked the old row.

**Fix.** The scan skips no row. A vector that fails its checksum, as an erased one does, raises `InvalidVectorError`. If the row is dead by
then, the node plans the search again on its current snapshot, within the same deadline. A filtered scan uses the segments of its plan.

| Option | Judgement |
|---|---|
| The erasure waits for all scans | An exact search may take five minutes, and corrupt vectors would still be skipped |
| Repeat every scan that overlaps an erasure | A pass erases 256 rows every 5 ms, so long scans would never end |
| Check completeness after the scan | Misses a vector that was discarded and refilled meanwhile |

**Cost.** A scan that reads an erased row runs twice.

**Tests.** `test_search_is_repeated_if_a_hit_is_overwritten_and_erased_during_the_scan` in `tests/search/test_node_search.py`, and
`test_selection_from_an_older_snapshot_uses_the_segments_of_that_snapshot` in `tests/index/test_verification.py`.
