"""A segment's sketches, which bound inner products by row (`_native/scan_source/sketches.h`)."""

from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.assignment import ShardRows

_CHUNK_ROWS = 1 << 16
# Dead rows take space too, so only a range with at least this share of live rows gets sketches.
_MIN_LIVE_SHARE = 0.5


def build_sketches(
    shards: Sequence[ShardRows], stops: Mapping[int, int], dimension: int, thread_count: int = 1
) -> tuple[NDArray[np.uint8], dict[int, int]]:
    """Return the sketches of each shard's last rows before `stops`, and their counts. Dead rows get zeros."""
    counts = {each.shard: _count_covered_rows(each.rows, stops[each.shard]) for each in shards}
    sketch_size = len(scan.encode_sketches(dimension, np.zeros(dimension, np.float16)))
    sketches = np.zeros((sum(counts.values()), sketch_size), np.uint8)

    def encode_shard(each: ShardRows, offset: int) -> None:
        first_row = stops[each.shard] - counts[each.shard]
        for index in range(each.rows.searchsorted(first_row), len(each.rows), _CHUNK_ROWS):
            rows = each.rows[index : index + _CHUNK_ROWS]
            content = scan.encode_sketches(dimension, each.reader.read_vectors(rows))
            sketches[offset + rows - first_row] = np.frombuffer(content, np.uint8).reshape(-1, sketch_size)

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(encode_shard, shards, accumulate(counts.values(), initial=0)))
    return sketches.reshape(-1), counts


def select_sketches(
    sketches: NDArray[np.uint8], counts: Mapping[int, int], kept_shards: Collection[int]
) -> NDArray[np.uint8]:
    """`sketches` and `counts` are results of `build_sketches`."""
    sketch_size = len(sketches) // max(sum(counts.values()), 1)
    parts = np.split(sketches, sketch_size * np.cumsum(list(counts.values()), dtype=np.intp))
    kept_parts = [part for shard, part in zip(counts, parts, strict=False) if shard in kept_shards]
    return np.concatenate([sketches[:0], *kept_parts])


def _count_covered_rows(live_rows: NDArray[np.int64], stop: int) -> int:
    """Return the size of the longest range before `stop` that starts at a live row and has enough of them."""
    sizes = stop - live_rows
    return int(sizes[np.arange(len(sizes), 0, -1) >= _MIN_LIVE_SHARE * sizes].max(initial=0))
