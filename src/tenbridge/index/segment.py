"""Immutable inverted lists over one row range of each of a node's shards, and their file format.

A file holds a CRC-32 of the rest, the header's length, the msgpack header, and six aligned arrays.
"""

import math
import os
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.errors import CorruptionError
from tenbridge.files import write_incrementally
from tenbridge.index.mapping import read_file

_FORMAT_VERSION = 2
_PREFIX = struct.Struct("<II")
_CHECKSUM_BYTES = 4
_ALIGNMENT = 64
# The cost model of format 1, and the multiple of its mean cost that its hardest queries needed.
_FORMAT_1_SECONDS_PER_COMPONENT, _FORMAT_1_COST_FACTOR = 1.2e-11, 10
# Calibration 1 had only short excerpts. Other queries needed up to about this multiple of its lists.
_CALIBRATION_VERSION, _CALIBRATION_1_LIST_FACTOR = 2, 8


class Effort(NamedTuple):
    """How much of a segment a search reads. journal/native-index.md defines the rules."""

    log_list_count: float
    threshold_exponent: float = 0
    reference_exponent: float = 0
    max_score_ratio: float = 1
    reference_rank: int = 1
    error_margin: float = 0


class SegmentHeader(msgspec.Struct, frozen=True):
    """The segment holds `stored_counts[shard]` rows of [starts[shard], stops[shard])."""

    dimension: int
    starts: dict[int, int]
    stops: dict[int, int]
    stored_counts: dict[int, int]
    effort: Effort
    search_seconds: float
    # The effort was converted from an earlier format or calibration, with a wide reserve, and needs a build.
    is_outdated: bool = False
    # Each whole shard's dead rows when the build was planned.
    dead_counts: dict[int, int] = {}
    # Each shard's rows before its stop that have a sketch. Format 1 has none.
    sketch_counts: dict[int, int] = {}
    # Release 0.2.0 neither reads nor writes this field, so its nodes can use the segment.
    calibration_version: int = _CALIBRATION_VERSION


class SegmentArrays(NamedTuple):
    mean: NDArray[np.float32]
    codebook: NDArray[np.uint8]
    offsets: NDArray[np.uint32]
    blocks: NDArray[np.uint8]
    rows: NDArray[np.uint32]
    sketches: NDArray[np.uint8] = np.zeros(0, np.uint8)


@dataclass(frozen=True, slots=True)
class Segment:
    header: SegmentHeader
    arrays: SegmentArrays
    view: scan.SegmentView


def get_segment_path(directory: Path, level: int) -> Path:
    return directory / f"level-{level}.segment"


def create_segment(header: SegmentHeader, arrays: SegmentArrays) -> Segment:
    view = scan.SegmentView(header.dimension, header.stops, header.effort, *arrays, header.sketch_counts)
    return Segment(header, arrays, view)


def write_segment(file: BinaryIO, header: SegmentHeader, arrays: SegmentArrays) -> None:
    encoded_header = msgspec.msgpack.encode((_FORMAT_VERSION, header, [array.nbytes for array in arrays]))
    parts: list[bytes | memoryview] = [_PREFIX.pack(0, len(encoded_header))[_CHECKSUM_BYTES:], encoded_header]
    size, checksum = _PREFIX.size + len(encoded_header), 0
    for array in arrays:
        parts += bytes(-size % _ALIGNMENT), array.reshape(-1).view(np.uint8).data
        size += -size % _ALIGNMENT + array.nbytes
    for part in parts:
        checksum = zlib.crc32(part, checksum)
    for part in (checksum.to_bytes(_CHECKSUM_BYTES, "little"), *parts):
        write_incrementally(file, part)
    file.flush()
    os.fsync(file.fileno())


def open_segment(path: Path) -> Segment:
    """Read a segment file into memory. Raises CorruptionError. No content can cause an invalid read."""
    try:
        content = read_file(path)
        checksum, header_size = _PREFIX.unpack_from(content.data)
        if zlib.crc32(content[_CHECKSUM_BYTES:].data) != checksum:
            raise ValueError("the checksum does not match")
        offset = _PREFIX.size + header_size
        version, fields, sizes = msgspec.msgpack.decode(
            content[_PREFIX.size : offset].data, type=tuple[int, dict[str, Any], list[int]]
        )
        if version not in (1, _FORMAT_VERSION):
            raise ValueError(f"version={version}; expected 1 or {_FORMAT_VERSION}")
        parts = []
        for size in sizes:
            offset += -offset % _ALIGNMENT
            parts.append(content[offset : offset + size])
            offset += size
        mean, codebook, offsets, blocks, rows, *sketches = parts
        arrays = SegmentArrays(
            mean.view(np.float32), codebook, offsets.view(np.uint32), blocks, rows.view(np.uint32), *sketches
        )
        if version == 1:
            fields |= _convert_first_format(fields, arrays)
        elif "calibration_version" not in fields:
            fields |= _convert_first_calibration(fields)
        return create_segment(msgspec.convert(fields, SegmentHeader), arrays)
    except (ValueError, ArithmeticError, LookupError, TypeError, struct.error, msgspec.DecodeError) as error:
        raise CorruptionError(f"segment path={path} is invalid: {error}") from error


def _convert_first_format(fields: dict[str, Any], arrays: SegmentArrays) -> dict[str, Any]:
    """Return the changed header fields. The arrays need no conversion."""
    _, error_margin, score_ratio, spread, *_ = fields["effort"]
    seconds, typical_ratio = _FORMAT_1_COST_FACTOR * fields["search_seconds"], max(score_ratio * spread, 1e-3)
    posting_share = seconds / (
        _FORMAT_1_SECONDS_PER_COMPONENT * fields["dimension"] * max(len(arrays.rows), 1)
    )
    list_count = max(posting_share * len(arrays.offsets) / len(fields["stops"]), 1)
    effort = Effort(math.log(list_count * typical_ratio**4), -4, 4, typical_ratio, 1, error_margin)
    return {"effort": effort, "search_seconds": seconds, "is_outdated": True}


def _convert_first_calibration(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the changed header fields."""
    log_list_count, *other_values = fields["effort"]
    return {
        "effort": (log_list_count + math.log(_CALIBRATION_1_LIST_FACTOR), *other_values),
        "search_seconds": _CALIBRATION_1_LIST_FACTOR * fields["search_seconds"],
        "is_outdated": True,
    }
