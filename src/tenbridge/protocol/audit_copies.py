"""Calls by which a node holds copies of other processes' audit files."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.method import Caller, Empty, Method

ORIGIN_SEPARATOR = "+"
FILE_ID_PATTERN = r"[0-9]{16}-[0-9a-f]{16}(?:\+[a-z0-9-]{1,63})?"
# The sequence number and a part of the digest of a file's first block. A new disk reuses only the number.
# The id of a file that a node has recovered ends with the name of the process that wrote it.
FileId = Annotated[str, Meta(pattern=rf"^{FILE_ID_PATTERN}(?![\s\S])")]
_Size = Annotated[int, Meta(ge=0)]


class CopyList(Struct, frozen=True):
    """The sizes of the caller's copies. Those in `exposed_ids` are read as logs, since the caller was silent.

    `host_name` is that of the node's machine.
    """

    since_level = 2

    sizes: dict[FileId, int]
    exposed_ids: list[FileId]
    host_name: str


class CopyPart(Struct, frozen=True, array_like=True):
    """It is ignored unless the copy has at least `offset` bytes."""

    since_level = 2

    file_id: FileId
    offset: _Size
    content: bytes


class CopyRelease(Struct, frozen=True):
    """The caller's file still starts with the `kept_bytes` that have `sha256`, and no longer needs this copy.

    The node keeps the blocks that the caller has lost. With `sha256=None`, the file was archived and deleted.
    """

    since_level = 2

    file_id: FileId
    kept_bytes: _Size
    sha256: bytes | None


class RecoveredQuery(Struct, frozen=True):
    """Reads the first recovered log from `log_name` on. The caller reads those of `live_processes` itself."""

    since_level = 2

    query: AuditQuery
    live_processes: frozenset[str]
    log_name: str = ""
    first_block: _Size = 0
    first_offset: _Size = 0


class RecoveredChunk(Struct, frozen=True):
    """`chunk.next_block` refers to `next_log_name`, and is None after the last log.

    `unread_processes` have records that no copy serves: they are not silent, or have archived files.
    """

    since_level = 2

    chunk: AuditChunk
    next_log_name: str = ""
    unread_processes: list[str] = []


_OWN = Caller.OWN_NODE | Caller.OWN_GATEWAY
# A notification with a new block. It is not bulk, so that it shares a write with the cancellations of the
# backup requests that the block releases.
STREAM_AUDIT_BLOCK = Method("stream_audit_block", CopyPart, Empty, _OWN, since_level=2)
# These two use the stream's connection, so that their sizes include every block that was sent before them.
LIST_AUDIT_COPIES = Method("list_audit_copies", Empty, CopyList, _OWN, since_level=2)
SYNC_AUDIT_COPY = Method("sync_audit_copy", CopyPart, int, _OWN, since_level=2)
# Returns the size of the copy, once that is durable. So does `SYNC_AUDIT_COPY`, whose part is empty.
EXTEND_AUDIT_COPY = Method("extend_audit_copy", CopyPart, int, _OWN, bulk=True, since_level=2)
RELEASE_AUDIT_COPY = Method("release_audit_copy", CopyRelease, Empty, _OWN, bulk=True, since_level=2)
READ_RECOVERED_AUDIT = Method(
    "read_recovered_audit", RecoveredQuery, RecoveredChunk, Caller.OWN_GATEWAY, bulk=True, since_level=2
)
