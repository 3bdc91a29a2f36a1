"""Archives the final files of an audit log, and deletes only archived ones. Every function blocks."""

import fcntl
import logging
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from tenbridge.audit.chain import (
    ARCHIVED_SUFFIX,
    DIGESTS_SUFFIX,
    RECOVERED_DIRECTORY,
    TRUNCATED_SUFFIX,
    count_digests,
    find_interrupted_offset,
    list_files,
    list_missing_files,
    list_recovered_logs,
    read_first_write_time,
)
from tenbridge.config import AuditConfig
from tenbridge.errors import ConflictError
from tenbridge.files import sync_path, write_atomically

logger = logging.getLogger(__name__)

_CONTENT_SUFFIXES = (".audit", DIGESTS_SUFFIX, TRUNCATED_SUFFIX)
# Holds the name of the newest file that retention has deleted. Any other missing file is lost.
_LAST_DELETION_FILE = "last-deleted-file"


def archive_files(directory: Path, destination: Path) -> int:
    """Copy the final files that are not marked as archived, then mark them. Return their count."""
    newest_path = max(list_files(directory), default=directory)
    is_recovered = directory.parent.name == RECOVERED_DIRECTORY
    final_paths = (
        list_files(directory) if is_recovered else [path for path, _ in _list_final_files(directory)]
    )
    paths = [path for path in final_paths if not _is_archived(path)]
    for path in list_missing_files(directory):
        if path < newest_path:
            # Its digests show the loss. Without a marker, the file is still archived if it is recovered.
            _copy_content(path, destination)
    for path in paths:
        _copy_content(path, destination)
        path.with_suffix(ARCHIVED_SUFFIX).touch()
    return len(paths)


def archive_last_file(directory: Path, destination: Path) -> int:
    """Copy the newest file too, unless a process writes the log. Return the number of new copies.

    The file gets no marker, because the process may return and continue from it.
    """
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return 0
        path = next(filter(read_first_write_time, reversed(list_files(directory))), None)
        if path is None or _is_archived(path):
            return 0
        is_new = not (destination / path.name).exists()
        _copy_content(path, destination, find_interrupted_offset(path))
        return int(is_new)
    finally:
        os.close(descriptor)


def enforce_retention(directory: Path, config: AuditConfig) -> bool:
    """Delete expired files, oldest first. Return whether one remains because it is not archived."""
    is_overdue = False
    for log_directory in list_recovered_logs(directory):
        for path in list_files(log_directory):
            is_expired = time.time() - path.stat().st_mtime > config.retention_s
            if is_expired and _is_archived(path):
                shutil.rmtree(log_directory)
            else:
                is_overdue |= is_expired
    total_bytes = sum(map(_measure_content, list_files(directory)))
    for path, next_path in _list_final_files(directory):
        is_too_large = config.max_total_bytes is not None and total_bytes > config.max_total_bytes
        if not (is_too_large or time.time() - read_first_write_time(next_path) > config.retention_s):
            break
        if not _is_archived(path):
            return True
        logger.info("removing the archived audit file=%s", path.name)
        total_bytes -= _measure_content(path)
        # On a full disk, the deletion matters more.
        with suppress(OSError):
            write_atomically(directory / _LAST_DELETION_FILE, path.name.encode())
        for suffix in (*_CONTENT_SUFFIXES, ARCHIVED_SUFFIX):
            path.with_suffix(suffix).unlink(missing_ok=True)
    return is_overdue


def is_deleted_by_retention(path: Path) -> bool:
    try:
        return not path.exists() and path.name.encode() <= path.with_name(_LAST_DELETION_FILE).read_bytes()
    except FileNotFoundError:
        return False


def _list_final_files(directory: Path) -> list[tuple[Path, Path]]:
    """Return each final file with its successor. A restart continues the chain from the last file."""
    final_files: list[tuple[Path, Path]] = []
    next_path = None
    for path in reversed(list_files(directory)):
        has_block = bool(read_first_write_time(path))
        # A file that has lost its blocks is archived too, with the digests that show the loss.
        if next_path is not None and (has_block or count_digests(path)):
            final_files.append((path, next_path))
        if has_block:
            next_path = path
    return final_files[::-1]


def _copy_content(path: Path, destination: Path, byte_count: int | None = None) -> None:
    """`byte_count` omits the interrupted write that the next start detaches from `path`."""
    _create_directory(destination)
    for source in _list_content_paths(path):
        content, target = (
            source.read_bytes()[: byte_count if source == path else None],
            destination / source.name,
        )
        if not target.exists():
            write_atomically(target, content)
        if target.samefile(source) or target.read_bytes() != content:
            raise ConflictError(f"{target} is not a separate copy of {source}; use another destination")


def _list_content_paths(path: Path) -> list[Path]:
    return list(filter(Path.exists, map(path.with_suffix, _CONTENT_SUFFIXES)))


def _measure_content(path: Path) -> int:
    return sum(each.stat().st_size for each in _list_content_paths(path))


def _is_archived(path: Path) -> bool:
    return path.with_suffix(ARCHIVED_SUFFIX).exists()


def _create_directory(directory: Path) -> None:
    if not directory.exists():
        _create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)
