"""Hit blocks: per query, hits of (score, shard, row, id) ordered by score descending, then by id.

The format is defined in `_native/hit_block.h`. Every function that parses a block raises
CorruptionError if it is malformed. Those that merge, select or check hits also verify their scores,
order and ids.
"""

import struct
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import TypeVar, TypeVarTuple

from tenbridge._native import hits
from tenbridge.errors import CorruptionError

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")
# (block index, id, score, dense score, mask of the matched terms)
DetailedHit = tuple[int, str, float, float, int]

_COUNT = struct.Struct("<I")
NO_HITS = _COUNT.pack(1) + _COUNT.pack(0)


def merge_hit_blocks(blocks: Sequence[bytes], limits: Sequence[int]) -> bytes:
    """Merge blocks of disjoint shards, keeping `limits[i]` hits for query i."""
    return _call_parser(hits.merge_blocks, blocks, limits)


def select_hits(blocks: Sequence[bytes], limits: Sequence[int]) -> list[list[tuple[int, str, float]]]:
    """Return each query's best (block index, id, score). Ties are ordered by block index, then by id."""
    return _call_parser(hits.select_hits, blocks, limits)


def select_detailed_hits(blocks: Sequence[bytes], limits: Sequence[int]) -> list[list[DetailedHit]]:
    return _call_parser(hits.select_detailed_hits, blocks, limits)


def list_hit_rows(block: bytes) -> list[tuple[int, int]]:
    """Return the distinct (shard, row) pairs in order of first appearance."""
    return list(dict.fromkeys(_call_parser(hits.list_rows, block)))


def encode_hit_ids(block: bytes) -> bytes:
    """Return the ids of each query's hits, as a MessagePack array of arrays."""
    return _call_parser(hits.encode_ids, block)


def split_hit_block(block: bytes) -> list[bytes]:
    """Return a block for each query."""
    offsets = _call_parser(hits.list_offsets, block)
    return [_COUNT.pack(1) + block[start:stop] for start, stop in pairwise(offsets)]


def join_hit_blocks(blocks: Sequence[bytes]) -> bytes:
    """Return a block of the queries of all `blocks`, which this process has produced."""
    query_count = sum([_COUNT.unpack_from(block)[0] for block in blocks])
    return b"".join([_COUNT.pack(query_count), *[block[_COUNT.size :] for block in blocks]])


def clear_hit_rows(block: bytes, clears_matched_terms: bool = False) -> bytes:
    """Set every shard and row to zero. Row numbers would tell another site the volume of writes."""
    return _call_parser(hits.clear_rows, block, clears_matched_terms)


def check_hit_block(block: bytes, query_count: int) -> None:
    _call_parser(hits.check_block, block, query_count)


def _call_parser(function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    try:
        return function(*arguments)
    except ValueError as error:
        raise CorruptionError(str(error)) from error
