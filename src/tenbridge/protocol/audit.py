"""Audit records. Tags and field order are part of the on-disk format."""

from typing import Any

from msgspec import Raw, Struct, msgpack

from tenbridge.protocol.admin_api import AuditQuery, AuditRecord
from tenbridge.protocol.method import Caller, Method

# A cursor holds a log's next block under its process's name, and its end under the name with this suffix.
CURSOR_END_SUFFIX = "/end"
# With this suffix, the value is the number of stored records of the next block that earlier pages have read.
CURSOR_OFFSET_SUFFIX = "/offset"


class Event(Struct, array_like=True, gc=False, tag=1):
    """`time` is in seconds since the epoch."""

    time: float
    kind: str
    request_id: str | None
    user: str | None
    role: str | None
    fields: dict[str, Any]


class QueryOrigin(Struct, array_like=True, gc=False):
    """What a site learns about who sent one query."""

    request_id: bytes
    pseudonym: bytes
    purpose: str | None


_decode_origins = msgpack.Decoder(list[QueryOrigin]).decode


def decode_origins(origins: bytes, query_count: int) -> list[QueryOrigin]:
    """Return one origin per query, or none if the caller has misstated them."""
    try:
        items = _decode_origins(origins)
    except (ValueError, RecursionError):
        return []
    return items if len(items) == query_count else []


def split_origins(origins: bytes, index: int) -> tuple[bytes, bytes]:
    """Split an encoded list of `QueryOrigin` before `index`. A malformed one gives no origins."""
    try:
        items = msgpack.decode(origins, type=list[Raw])
    except (ValueError, RecursionError):
        return b"", b""
    return msgpack.encode(items[:index]), msgpack.encode(items[index:])


class ServedBatch(Struct, array_like=True, gc=False, tag=2):
    """A batch that reached a node. `origins` is the caller's encoded list of `QueryOrigin`, stored unread.

    `hit_ids` and `identifier_hit_ids` are empty, or the reply's ids as a MessagePack array per query.
    """

    time: float
    site: str
    gateway: str
    is_admitted: bool
    query_count: int
    origins: bytes
    hit_ids: bytes = b""
    identifier_hit_ids: bytes = b""


class AuditChunk(Struct, frozen=True):
    """One process's part of a page. `next_block` is None at the end of its log.

    `end_block` is where the log ended at the first page. `problem` says why records may be missing.
    `next_offset` counts the stored records of `next_block` that have been read.
    """

    records: list[AuditRecord]
    next_block: int | None
    end_block: int | None
    problem: str | None
    next_offset: int = 0


READ_AUDIT = Method("read_audit", AuditQuery, AuditChunk, Caller.OWN_GATEWAY, bulk=True)
