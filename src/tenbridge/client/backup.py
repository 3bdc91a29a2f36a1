"""The SDK's backup, and its restore into a running site."""

import io
import os
import tempfile
from pathlib import Path
from urllib.parse import urlencode

from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.errors import ConflictError
from tenbridge.files import sync_path
from tenbridge.protocol import backup
from tenbridge.protocol.backup import BackupSummary, ModelPart, RestoreResponse, ShardEntries


def _require_new_path(path: Path) -> None:
    if path.exists():
        raise ConflictError(f"path={path} already exists")


def create_backup(session: Session, /, path: str | os.PathLike[str]) -> Operation[BackupSummary]:
    """Write a backup of the client's site. `path` must be new, and appears only once it is complete."""
    destination = Path(path).absolute()
    _require_new_path(destination)
    summary = BackupSummary()
    descriptor, temporary_name = tempfile.mkstemp(".partial", f"{destination.name}.", destination.parent)
    try:
        with open(descriptor, "wb") as file:
            query: str | None = ""
            while query is not None:
                content = yield from session.fetch_content(Call("GET", f"/v1/backup?{query}"))
                page, frame = backup.read_frame(io.BytesIO(content))
                file.write(frame)
                summary.add_page(page, frame)
                query = page.next_cursor and urlencode({"cursor": page.next_cursor})
            file.flush()
            os.fsync(descriptor)
        _require_new_path(destination)
        Path(temporary_name).rename(destination)
        sync_path(destination.parent)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    return summary


def restore_backup(session: Session, /, path: str | os.PathLike[str]) -> Operation[RestoreResponse]:
    """Save the backup's documents that the site neither holds nor has deleted, with their training pairs.

    The whole file is verified first. An interrupted restore can be repeated.
    """
    restored_count = skipped_count = 0
    with Path(path).open("rb") as file:
        backup.verify_backup(file)
        file.seek(0)
        for page, frame in backup.read_frames(file):
            content = page.content
            if isinstance(content, ModelPart) or (
                isinstance(content, ShardEntries) and content.section == "state"
            ):
                continue
            call = create_write("POST", "/v1/restore", frame, "application/octet-stream")
            response = yield from session.fetch_json(call, RestoreResponse)
            restored_count += response.restored_count
            skipped_count += response.skipped_count
    return RestoreResponse(restored_count, skipped_count)
