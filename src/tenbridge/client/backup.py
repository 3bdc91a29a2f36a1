"""The SDK's backup, and its restore into a running site."""

import io
import os
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO
from urllib.parse import urlencode

import msgspec
from msgspec.structs import replace

from tenbridge.client.pacing import BatchPacer, estimate_cost
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.errors import ConflictError
from tenbridge.files import sync_path
from tenbridge.protocol import backup
from tenbridge.protocol.backup import BackupSummary, LogPosition, RestoreResponse, ShardEntries, SiteHeader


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


def restore_backup(session: Session, /, path: str | os.PathLike[str]) -> Operation[RestoreResponse]:
    """Apply the backup's documents, deletes and training pairs that the site has lost. Later writes stay.

    The whole file is verified first. An interrupted restore can be repeated.
    """
    restored_count = skipped_count = unordered_count = 0
    with Path(path).open("rb") as file:
        backup.verify_backup(file, check_weights=False)
        file.seek(0)
        positions = _read_positions(file)
        file.seek(0)
        pacer = BatchPacer()
        for frame, cost in _split_frames(file, positions, pacer):
            call = create_write("POST", "/v1/restore", frame, "application/octet-stream")
            start_time = time.monotonic()
            response = yield from session.fetch_json(call, RestoreResponse)
            if cost:
                pacer.record_success(cost, time.monotonic() - start_time)
            restored_count += response.restored_count
            skipped_count += response.skipped_count
            unordered_count += response.unordered_count
    return RestoreResponse(restored_count, skipped_count, unordered_count)


def _read_positions(file: BinaryIO) -> dict[int, LogPosition]:
    return {
        shard: msgspec.msgpack.decode(value, type=LogPosition)
        for shard, value in backup.read_state_values(file, backup.POSITION_KEY).items()
    }


def _split_frames(
    file: BinaryIO, positions: dict[int, LogPosition], pacer: BatchPacer
) -> Iterator[tuple[bytes, int]]:
    """Yield each frame to restore, and the cost of its documents, which `pacer` limits."""
    for page, frame in backup.read_frames(file):
        match page.content:
            case ShardEntries(section="documents", entries=entries) as content:
                start = cost = 0
                for stop, (_, record) in enumerate(entries, 1):
                    cost += estimate_cost(record)
                    if cost >= pacer.cost_limit or stop == len(entries):
                        part = replace(
                            content, entries=entries[start:stop], position=positions.get(content.shard)
                        )
                        yield backup.encode_frame(replace(page, content=part)), cost
                        start, cost = stop, 0
            case ShardEntries(section="state", entries=entries) as content:
                if entries := [
                    entry for entry in entries if entry[0].startswith(backup.RESTORED_STATE_PREFIXES)
                ]:
                    yield backup.encode_frame(replace(page, content=replace(content, entries=entries))), 0
            case ShardEntries() as content:
                part = replace(content, position=positions.get(content.shard))
                yield backup.encode_frame(replace(page, content=part)), 0
            case SiteHeader():
                yield frame, 0
