"""Adapts a segment to another set of shards, so that a moved replica serves without waiting for a build."""

from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tenbridge.index.codebook import LANE_COUNT
from tenbridge.index.segment import Segment, open_segment, write_segment
from tenbridge.index.sketches import select_sketches

# Each step holds the GIL for about a millisecond. A multiple of LANE_COUNT.
_STEP_POSTINGS = 1 << 14


def open_segment_for_shards(
    path: Path, shards: Sequence[int], indexed_row_counts: Mapping[int, int] | None = None
) -> Segment:
    """Like `open_segment`, but first rewrite a file whose shards differ from the ascending `shards`.

    An added shard gets an empty row range. So does one in `indexed_row_counts`, at that row, so that a peer's
    segment continues this node's. Without a shard that had rows, the segment is outdated: its codebook was
    trained on documents whose deletion this node will not see.
    """
    segment, indexed_row_counts = open_segment(path), indexed_row_counts or {}
    header = segment.header
    kept_shards = (header.stops.keys() & shards) - indexed_row_counts.keys()
    if not kept_shards or list(header.stops) == list(shards) == sorted(kept_shards):
        return segment

    def select_shards(values: dict[int, int], defaults: Mapping[int, int]) -> dict[int, int]:
        return {shard: values[shard] if shard in kept_shards else defaults.get(shard, 0) for shard in shards}

    stored_counts = select_shards(header.stored_counts, {})
    header = replace(
        header,
        starts=select_shards(header.starts, indexed_row_counts),
        stops=select_shards(header.stops, indexed_row_counts),
        stored_counts=stored_counts,
        sketch_counts={shard: count for shard, count in header.sketch_counts.items() if shard in kept_shards},
        is_outdated=header.is_outdated or sum(stored_counts.values()) < sum(header.stored_counts.values()),
    )
    offsets, positions = _select_postings(segment, shards, kept_shards)
    arrays = segment.arrays
    blocks = _gather_blocks(arrays.blocks, len(arrays.rows), positions)
    sketches = select_sketches(arrays.sketches, segment.header.sketch_counts, kept_shards)
    arrays = arrays._replace(offsets=offsets, blocks=blocks, rows=arrays.rows[positions], sketches=sketches)
    temporary_path = path.with_name(f"{path.name}.tmp")
    try:
        temporary_path.touch(0o600)
        with temporary_path.open("wb") as file:
            write_segment(file, header, arrays)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    del segment, arrays, blocks, sketches
    return open_segment(path)


def _select_postings(
    segment: Segment, shards: Sequence[int], kept_shards: Collection[int]
) -> tuple[NDArray[np.uint32], NDArray[np.intp]]:
    """Return the offsets of the lists of `shards`, and the former positions of `kept_shards`' postings."""
    former_shards = list(segment.header.stops)
    former_counts = np.diff(segment.arrays.offsets).reshape(-1, len(former_shards))
    counts = np.zeros((len(former_counts), len(shards)), np.uint32)
    for index, shard in enumerate(shards):
        if shard in kept_shards:
            counts[:, index] = former_counts[:, former_shards.index(shard)]
    is_kept = np.broadcast_to(np.isin(former_shards, list(kept_shards)), former_counts.shape)
    positions = np.flatnonzero(np.repeat(is_kept.ravel(), former_counts.ravel()))
    return np.concatenate([[0], np.cumsum(counts)]).astype(np.uint32), positions


def _gather_blocks(
    blocks: NDArray[np.uint8], posting_count: int, positions: NDArray[np.intp]
) -> NDArray[np.uint8]:
    """A block holds one byte of each of its LANE_COUNT postings, then their next byte, and so on."""
    if len(positions) == posting_count:
        return blocks
    planes = blocks.reshape(-(-posting_count // LANE_COUNT), -1, LANE_COUNT)
    result = np.empty((-(-len(positions) // LANE_COUNT), *planes.shape[1:]), np.uint8)
    for start in range(0, len(positions), _STEP_POSTINGS):
        step = positions[start : start + _STEP_POSTINGS]
        postings = np.pad(
            planes[step // LANE_COUNT, :, step % LANE_COUNT], ((0, -len(step) % LANE_COUNT), (0, 0))
        )
        step_blocks = postings.reshape(-1, LANE_COUNT, planes.shape[1]).transpose(0, 2, 1)
        result[start // LANE_COUNT :][: len(step_blocks)] = step_blocks
    return result.reshape(-1)
