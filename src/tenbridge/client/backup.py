"""The SDK's backup, and its restore into a running site."""

import io
import os
import tempfile
import time
from collections.abc import Container, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO
from urllib.parse import urlencode

from msgspec.structs import replace

from tenbridge.client.batching import encode_json
from tenbridge.client.pacing import BatchPacer, estimate_cost
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.errors import ConflictError
from tenbridge.files import sync_path
from tenbridge.protocol import backup
from tenbridge.protocol.backup import BackupSummary, ShardEntries
from tenbridge.protocol.chunk_ids import CHUNK_MARKER
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.document_limits import check_stored_id
from tenbridge.protocol.documents import decode_document
from tenbridge.protocol.restore import (
    FINAL_STATUSES,
    AcceptanceResponse,
    RestoreProgress,
    RestoreRequest,
    RestoreResponse,
)


def _require_new_path(path: Path) -> None:
    if path.exists():
        raise ConflictError(f"path={path} already exists")


def create_backup(session: Session, /, path: str | os.PathLike[str]) -> Operation[BackupSummary]:
    """Write a backup of the client's site. `path` must be new, and appears only once it is complete."""
    destination = Path(path).absolute()
    _require_new_path(destination)
    summary, weights = BackupSummary(), backup.WeightsVerifier()
    descriptor, temporary_name = tempfile.mkstemp(".partial", f"{destination.name}.", destination.parent)
    try:
        with open(descriptor, "wb") as file:
            query: str | None = ""
            while query is not None:
                content = yield from session.fetch_content(Call("GET", f"/v1/backup?{query}"))
                page, frame = backup.read_frame(io.BytesIO(content))
                file.write(frame)
                summary.add_page(page, frame)
                weights.add_page(page)
                query = page.next_cursor and urlencode({"cursor": page.next_cursor})
            weights.check_digests()
            file.flush()
            os.fsync(descriptor)
        _require_new_path(destination)
        Path(temporary_name).rename(destination)
        sync_path(destination.parent)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    return summary


def restore_backup(
    session: Session,
    /,
    path: str | os.PathLike[str],
    *,
    keep_shards: Sequence[int] = (),
    discard_shards: Sequence[int] = (),
) -> Operation[RestoreResponse]:
    """Import the backup into the site's empty shards, and skip the shards that already contain it.

    Any other shard raises ConflictError before a change, unless it is listed: `keep_shards` stay as they
    are, and `discard_shards` lose their documents and get the backup's. The whole file is verified first.
    An interrupted restore continues when it is repeated with the same file.
    """
    restored_count = 0
    with Path(path).open("rb") as file:
        summary = backup.verify_backup(file, check_weights=False)
        file.seek(0)
        _check_ids(file)
        file.seek(0)
        request = RestoreRequest(
            summary.backup_id, summary.site, _read_last_entries(file), list(keep_shards), list(discard_shards)
        )
        request = replace(request, feature_level=summary.feature_level)
        call = create_write("POST", "/v1/restore/start", encode_json(request))
        progress = yield from session.fetch_json(call, RestoreProgress)
        file.seek(0)
        pacer = BatchPacer()
        for frame, cost in _split_frames(
            file, pacer, _list_final_shards(summary, progress), summary.shard_count
        ):
            call = create_write("POST", "/v1/restore", frame, "application/octet-stream")
            start_time = time.monotonic()
            response = yield from session.fetch_json(call, RestoreResponse)
            # Skipped documents are not embedded, so their speed says nothing about the next frame.
            if response.restored_count:
                pacer.record_success(cost, time.monotonic() - start_time)
            restored_count += response.restored_count
    request = replace(request, revisions=progress.revisions)
    call = create_write("POST", "/v1/restore/finish", encode_json(request))
    statuses = (yield from session.fetch_json(call, RestoreProgress)).statuses
    return RestoreResponse(
        restored_count,
        summary.document_count - restored_count,
        intact_shards=[shard for shard, status in enumerate(statuses) if status == "intact"],
        kept_shards=[shard for shard, status in enumerate(statuses) if status == "kept"],
        omits_watches=progress.omits_watches,
    )


def accept_data_loss(session: Session, /) -> Operation[AcceptanceResponse]:
    """Let the shards that lost data accept writes as they are, and abandon any unfinished restore.

    The site stays closed, so that the lost deletes can be repeated before it is reopened.
    """
    return session.fetch_json(create_write("POST", "/v1/restore/accept-loss"), AcceptanceResponse)


def _check_ids(file: BinaryIO) -> None:
    """The gateway would refuse such a document only after the import has begun."""
    for page, _ in backup.read_frames(file):
        if isinstance(page.content, ShardEntries) and page.content.section == "documents":
            for _, record in page.content.entries:
                if CHUNK_MARKER.encode() in record:
                    check_stored_id(decode_document(record))


def _read_last_entries(file: BinaryIO) -> dict[int, EntryId]:
    return {
        page.content.shard: entry
        for page, _ in backup.read_frames(file)
        if isinstance(page.content, ShardEntries) and (entry := backup.parse_last_entry(page))
    }


def _list_final_shards(summary: BackupSummary, progress: RestoreProgress) -> list[int]:
    """Return the backup's shards whose documents the site would skip. The finish checks their status again.

    Under another shard count, the documents of one shard of the backup belong to several of the site.
    """
    if summary.shard_count != len(progress.statuses):
        return []
    return [shard for shard, status in enumerate(progress.statuses) if status in FINAL_STATUSES]


def _split_frames(
    file: BinaryIO, pacer: BatchPacer, final_shards: Container[int], shard_count: int
) -> Iterator[tuple[bytes, int]]:
    """Yield each frame to import, and the cost of its documents, which `pacer` limits."""
    for page, frame in backup.read_frames(file):
        match page.content:
            case ShardEntries(section="documents", shard=shard) if shard in final_shards:
                continue
            case ShardEntries(section="documents", entries=entries) as content:
                start = cost = 0
                for stop, (_, record) in enumerate(entries, 1):
                    cost += estimate_cost(record)
                    if cost >= pacer.cost_limit or stop == len(entries):
                        part = replace(content, entries=entries[start:stop])
                        yield backup.encode_frame(replace(page, content=part)), cost
                        start, cost = stop, 0
            case ShardEntries(section="state", entries=entries) as content:
                if entries := [
                    entry for entry in entries if entry[0].startswith(backup.RESTORED_STATE_PREFIXES)
                ]:
                    # The frames of earlier releases do not name their shard count.
                    part = replace(content, entries=entries, shard_count=shard_count)
                    yield backup.encode_frame(replace(page, content=part)), 0
            case ShardEntries():
                yield frame, 0
