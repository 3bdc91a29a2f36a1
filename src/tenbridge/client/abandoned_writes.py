"""The writes that a client has stopped repeating while an attempt may still be applied."""

import codecs
import hashlib
from dataclasses import dataclass
from urllib.parse import unquote

import msgspec

from tenbridge.limits import MAX_CANCELLED_ITEMS
from tenbridge.protocol.api import DOCUMENT_PATH_PREFIX, CancellationRequest, find_write_kind
from tenbridge.protocol.chunk_ids import get_parent_id, get_record_id

# With more abandoned writes, any write must first cancel them all. This bounds their memory.
MAX_ABANDONED_WRITES = 64


class _Targets(msgspec.Struct):
    """The fields with which a line or a deletion names documents."""

    id: str | None = None
    document_id: str | None = None
    ids: list[str] | None = None
    case_ids: list[object] | None = None


_decode_targets = msgspec.json.Decoder(_Targets).decode


def create_cancellation(idempotency_key: str, path: str, body: bytes) -> CancellationRequest:
    # Only a leader of release 0.2.0 needs the count.
    item_count = min(body.count(b"," if path == "/v1/deletions" else b"\n") + 1, MAX_CANCELLED_ITEMS)
    return CancellationRequest(idempotency_key, path, hashlib.sha256(body).hexdigest(), len(body), item_count)


def _get_subject(path: str) -> str | None:
    return kind.subject if (kind := find_write_kind(path)) else None


def _list_record_ids(path: str, body: bytes) -> set[str] | None:
    """Return the records that a write may change, or None if it may change any."""
    if (subject := _get_subject(path)) in ("site", "watches"):
        return None
    if subject == "decisions":
        return {path.rpartition("/")[0]}
    ids: list[str | None] = []
    if path.startswith(DOCUMENT_PATH_PREFIX):
        ids.append(unquote(path.removeprefix(DOCUMENT_PATH_PREFIX)))
    else:
        for line in filter(bytes.strip, body.removeprefix(codecs.BOM_UTF8).split(b"\n")):
            try:
                targets = _decode_targets(line)
            except (ValueError, RecursionError):
                return None
            if targets.case_ids:
                return None
            ids += [targets.id, targets.document_id, *(targets.ids or ())]
    record_ids = {get_record_id(each) for each in ids if each}
    # The write of a record also deletes its legacy chunks.
    return record_ids | set(filter(None, map(get_parent_id, record_ids)))


@dataclass(eq=False)
class AbandonedWrite:
    """`is_attempted` says whether the client has tried to cancel it."""

    cancellation: CancellationRequest
    record_ids: set[str] | None
    is_attempted: bool = False


class AbandonedWrites:
    """Threads may share it, because each access to the set is one atomic operation."""

    def __init__(self) -> None:
        self._writes: set[AbandonedWrite] = set()

    def add_write(self, idempotency_key: str, path: str, body: bytes) -> AbandonedWrite:
        write = AbandonedWrite(create_cancellation(idempotency_key, path, body), _list_record_ids(path, body))
        self._writes.add(write)
        return write

    def remove_write(self, write: AbandonedWrite) -> None:
        self._writes.discard(write)

    def list_unattempted_writes(self) -> list[AbandonedWrite]:
        return [each for each in list(self._writes) if not each.is_attempted]

    def list_conflicting_writes(self, path: str, body: bytes) -> list[AbandonedWrite]:
        """Return those that could undo this write. A cancellation needs every shard, so the others wait."""
        writes = [
            each for each in list(self._writes) if _get_subject(each.cancellation.path) == _get_subject(path)
        ]
        if not 0 < len(writes) <= MAX_ABANDONED_WRITES or (ids := _list_record_ids(path, body)) is None:
            return writes
        return [each for each in writes if each.record_ids is None or not ids.isdisjoint(each.record_ids)]
