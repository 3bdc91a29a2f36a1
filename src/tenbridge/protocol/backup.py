"""The backup format, which docs/how-to/backup.md describes, and the calls that read a site's shards.

A backup is a sequence of frames. Each is a checksummed `Page`, and one HTTP response.
"""

import base64
import hashlib
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import Annotated, BinaryIO, Literal, get_args

import msgspec
from msgspec import Meta, Struct

from tenbridge.errors import CorruptionError
from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.feature_levels import FIRST_LEVEL, gate_field
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.versions import Reservation, Signed

MAX_PAGE_BYTES = 16 * 1024 * 1024
MAX_PAGE_ENTRIES = 8_192

# In the order of a shard's pages. `state` is every other key of its database.
Section = Literal["documents", "pairs", "tombstones", "state"]
SECTIONS: tuple[Section, ...] = get_args(Section)
CONTROL_KEY, POSITION_KEY = b"mcontrol", b"mposition"
RESULT_PREFIX = b"k"
WATCH_PREFIX = b"W"
# The keys of `state` that a restore into a running site reads.
RESTORED_STATE_PREFIXES = (CONTROL_KEY, RESULT_PREFIX, WATCH_PREFIX)

# The index and term of a log entry.
LogPosition = tuple[int, int]

# The generation, log index and time in milliseconds of each backup that carried a state, newest first.
BackupSources = tuple[tuple[int, int, int], ...]

# The cursor of an earlier release holds the last entries of this many terms.
MAX_BACKUP_TERMS = 48

# Earlier releases keyed a tombstone by its id, not by the digest.
PLAIN_TOMBSTONE_PREFIX = b"t"

# In a backup by an earlier release, an unused suffix can follow this many bytes of a document's key.
DOCUMENT_KEY_BYTES = 9

_MAGIC = b"TBK1"
_FRAME_HEADER = struct.Struct(">4sI32s")  # magic, payload size, SHA-256 of the payload


class SiteHeader(Struct, frozen=True, tag=True):
    site: str
    shard_count: int


class ShardEntries(Struct, frozen=True, tag=True, omit_defaults=True):
    """Keys and values of a shard's database, which held every write acknowledged before `time`."""

    shard: int
    time: Annotated[float, Meta(ge=0, le=1 << 40)]
    section: Section
    entries: Annotated[list[tuple[bytes, bytes]], Meta(max_length=MAX_PAGE_ENTRIES)]
    feature_level: int = FIRST_LEVEL
    # That of the backup, or 0 if the frame does not name it.
    shard_count: Annotated[int, gate_field(2, is_ignorable=True)] = 0


class ModelPart(Struct, frozen=True, tag=True):
    sha256: str
    content: bytes


class Page(Struct, frozen=True):
    """`number` counts from 0, the header. Only the last page has no `next_cursor`."""

    backup_id: str
    number: int
    next_cursor: str | None
    content: SiteHeader | ShardEntries | ModelPart


def encode_frame(page: Page) -> bytes:
    payload = msgspec.msgpack.encode(page)
    return _FRAME_HEADER.pack(_MAGIC, len(payload), hashlib.sha256(payload).digest()) + payload


def read_frame(source: BinaryIO) -> tuple[Page, bytes]:
    """Return the next page and its frame."""
    header = source.read(_FRAME_HEADER.size)
    if len(header) < _FRAME_HEADER.size:
        raise CorruptionError("the backup is truncated")
    magic, size, digest = _FRAME_HEADER.unpack(header)
    if magic != _MAGIC or size > MAX_PAGE_BYTES:
        raise CorruptionError(f"not a backup frame: magic={magic!r}, size={size}")
    payload = source.read(size)
    if len(payload) != size or hashlib.sha256(payload).digest() != digest:
        raise CorruptionError(f"a backup frame of size={size} is truncated or fails its checksum")
    try:
        return msgspec.msgpack.decode(payload, type=Page), header + payload
    except (ValueError, RecursionError) as error:
        raise CorruptionError(f"a backup frame holds no page: {error}") from error


def read_frames(source: BinaryIO) -> Iterator[tuple[Page, bytes]]:
    """Yield a whole backup. Raises CorruptionError at a damaged, missing, reordered or foreign page."""
    page, frame = read_frame(source)
    backup_id, number = page.backup_id, 0
    while True:
        if (page.backup_id, page.number) != (backup_id, number):
            raise CorruptionError(
                f"found page={page.number} of backup_id={page.backup_id}, expected {number} of {backup_id}"
            )
        yield page, frame
        if page.next_cursor is None:
            break
        (page, frame), number = read_frame(source), number + 1
    if source.read(1):
        raise CorruptionError(f"data follows the backup's last page={number}")


def read_state_values(source: BinaryIO, key: bytes) -> dict[int, bytes]:
    """Return each shard's value of `key`."""
    return {
        page.content.shard: value
        for page, _ in read_frames(source)
        if isinstance(page.content, ShardEntries) and page.content.section == "state"
        for entry_key, value in page.content.entries
        if entry_key == key
    }


class BackupSummary(Struct):
    """Shards were read from `earliest_time` to `latest_time`, in seconds since the epoch."""

    backup_id: str = ""
    site: str = ""
    shard_count: int = 0
    earliest_time: float = float("inf")
    latest_time: float = 0.0
    document_count: int = 0
    pair_count: int = 0
    byte_count: int = 0
    feature_level: int = FIRST_LEVEL

    def add_page(self, page: Page, frame: bytes) -> None:
        self.byte_count += len(frame)
        match page.content:
            case SiteHeader(site, shard_count):
                self.backup_id, self.site, self.shard_count = page.backup_id, site, shard_count
            case ShardEntries(_, time, section, entries, feature_level):
                self.feature_level = max(self.feature_level, feature_level)
                self.earliest_time = min(self.earliest_time, time)
                self.latest_time = max(self.latest_time, time)
                self.document_count += len(entries) if section == "documents" else 0
                self.pair_count += len(entries) if section == "pairs" else 0


class WeightsVerifier:
    """Checks a backup's weights against their digests. A frame's checksum covers only what a node sent."""

    def __init__(self) -> None:
        self._hashes: dict[str, hashlib._Hash] = {}

    def add_page(self, page: Page) -> None:
        if isinstance(part := page.content, ModelPart):
            self._hashes.setdefault(part.sha256, hashlib.sha256()).update(part.content)

    def check_digests(self) -> None:
        for expected_sha256, content_hash in self._hashes.items():
            if (sha256 := content_hash.hexdigest()) != expected_sha256:
                raise CorruptionError(
                    f"the backup's weights have sha256={sha256}, expected {expected_sha256}; "
                    "create a new backup"
                )


def verify_backup(source: BinaryIO, *, check_weights: bool = True) -> BackupSummary:
    """A restore omits `check_weights`: weights can be fetched elsewhere, and documents cannot."""
    summary, weights = BackupSummary(), WeightsVerifier()
    for page, frame in read_frames(source):
        summary.add_page(page, frame)
        weights.add_page(page)
    if check_weights:
        weights.check_digests()
    return summary


class BackupQuery(RequestBody, frozen=True):
    """Without `cursor`, a new backup starts."""

    cursor: Annotated[str, Meta(max_length=4_096)] | None = None


class ExportHandle(Struct, frozen=True, array_like=True):
    """A consistent view of one shard, held by `node`. `model_digests` are those of the shard's slots."""

    node: str
    export_id: bytes
    time: float
    model_digests: list[str]
    # None in the cursors of backups by earlier releases.
    position: LogPosition | None = None
    last_entries: Annotated[list[EntryId], Meta(max_length=MAX_BACKUP_TERMS)] = []
    feature_level: int = FIRST_LEVEL


class BackupCursor(Struct, frozen=True, array_like=True):
    """Holds all state of a backup, so that any gateway can serve the next page, and serve it again.

    Shards go from the highest to 0, whose policy and version history are thus the newest. The models follow.
    """

    backup_id: str
    page_number: int
    shard: int
    export: ExportHandle | None = None
    section_index: int = 0
    start_key: bytes = b""
    model_index: int = 0
    model_offset: int = 0

    def encode(self) -> str:
        return base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()


def parse_cursor(encoded: str) -> BackupCursor:
    return msgspec.msgpack.decode(base64.urlsafe_b64decode(encoded), type=BackupCursor)


def parse_last_entry(page: Page) -> EntryId | None:
    """Return the log position of the shard in `page`, or None if its release did not name the leader."""
    with suppress(ValueError, RecursionError):
        if (export := parse_cursor(page.next_cursor or "").export) and export.last_entries:
            entry = export.last_entries[-1]
            return entry if (entry.log_index, entry.term) == export.position and entry.leader_id else None
    return None


class ExportRequest(Struct, frozen=True):
    export_id: bytes
    section: Section
    start_key: bytes


class ExportReply(Struct, frozen=True):
    """`next_key` is None at the end of the section."""

    entries: list[tuple[bytes, bytes]]
    next_key: bytes | None


class BackupPosition(Struct, frozen=True, array_like=True):
    """The state of a shard that a backup holds, as `storage/legacy_restore` reads it from old logs.

    `last_entries` has the last entry of each recent term, in ascending order. It tells the backup's history
    from that of disks that were rolled back. It is empty for a backup by an earlier release.

    The last three fields describe the entries that are being restored, as in `BackupOrigin`.
    """

    generation: int
    log_index: int
    time_ms: int = 0
    last_entries: list[EntryId] = []
    write_term: int | None = None
    sources: BackupSources = ()
    is_case_deletion: bool = False


class VersionHistory(Struct, frozen=True):
    """Everything that a site may have promised as a witness, as the leading coordinator knows it."""

    reservations: list[Reservation] = []
    manifests: list[Signed] = []
    record: Signed | None = None


OPEN_EXPORT = Method("open_export", int, ExportHandle, Caller.OWN_GATEWAY)
READ_EXPORT = Method("read_export", ExportRequest, ExportReply, Caller.OWN_GATEWAY, bulk=True)
CLOSE_EXPORT = Method("close_export", bytes, Empty, Caller.OWN_GATEWAY)
# Served by the leading coordinator.
READ_VERSION_HISTORY = Method("read_version_history", Empty, VersionHistory, Caller.FOREIGN_NODE, bulk=True)
