"""The calls by which a site's nodes share the builds of vector segments."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.protocol.method import Caller, Method


class SegmentRequest(Struct, frozen=True):
    """Asks for a part of the file of an index's segment. `generations` is by the caller's shards."""

    sha256: str
    offset: Annotated[int, Meta(ge=0)]
    generations: dict[int, int]
    level: Annotated[int, Meta(ge=0)] = 0


class SegmentChunk(Struct, frozen=True):
    """`content` is empty at the end of the file, and while there is no file.

    The machine of a node that `is_slow` lacks CPU time, so its peers do not wait for its builds.
    """

    content: bytes
    is_building: bool
    total_bytes: int = 0
    is_slow: bool = False


class SegmentExtent(Struct, frozen=True):
    """The rows of a segment, by shard. Segments with equal extents are interchangeable."""

    starts: dict[int, int]
    stops: dict[int, int]
    stored_counts: dict[int, int]
    is_outdated: bool


class SegmentList(Struct, frozen=True):
    extents: list[SegmentExtent]
    is_building: bool
    is_slow: bool = False


class AssignmentTask(Struct, frozen=True):
    """Asks for the lists of ascending uint32 `rows`, by shard. `mean` and `groups` are a `Codebook`'s."""

    mean: bytes
    groups: bytes
    lists_per_vector: int
    rows: list[tuple[int, bytes]]


class AssignmentRequest(Struct, frozen=True):
    """`task` is an encoded `AssignmentTask`, whose rows are below `stops`."""

    sha256: str
    generations: dict[int, int]
    stops: dict[int, int]
    task: bytes


class AssignmentReply(Struct, frozen=True):
    """`lists` is uint16 and `weights` float32, with `lists_per_vector` values per row."""

    lists: bytes
    weights: bytes


READ_SEGMENT = Method("read_segment", SegmentRequest, SegmentChunk, Caller.OWN_NODE, bulk=True)
LIST_SEGMENTS = Method("list_segments", SegmentRequest, SegmentList, Caller.OWN_NODE)
# Returns an encoded `AssignmentReply`, or nothing if the callee cannot help.
ASSIGN_LISTS = Method("assign_lists", AssignmentRequest, bytes, Caller.OWN_NODE, bulk=True)
