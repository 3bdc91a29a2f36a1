"""A node's copies of other processes' audit files. Every method blocks. Only reads are thread-safe.

`copies/OWNER/FILE_ID.copy` is a prefix of one file of that process. It becomes a log in `recovered/` when the
owner turns out to have lost the file, or while the owner is silent: then it is *exposed*.
"""

import hashlib
import os
import re
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from tenbridge.audit.chain import (
    RECOVERED_DIRECTORY,
    Block,
    TruncatedBlockError,
    format_file_id,
    list_recovered_logs,
    read_blocks,
)
from tenbridge.audit.reading import PageStarts, read_chunk
from tenbridge.errors import UnavailableError
from tenbridge.files import sync_path, write_atomically
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.audit_copies import (
    FILE_ID_PATTERN,
    ORIGIN_SEPARATOR,
    CopyPart,
    CopyRelease,
    RecoveredChunk,
    RecoveredQuery,
)

# Copies must not take the space that the node's own log needs.
MIN_FREE_BYTES = 1 << 30

_COPY_SUFFIX = ".copy"
# Beside a copy: its size at the last sync, in decimal. It is not synced itself, so it may be too low.
_SYNCED_SIZE_SUFFIX = ".synced"
# The size keeps an archive of an earlier state of the same file apart.
_LOG_NAME = re.compile(rf"([^.]+)\.({FILE_ID_PATTERN})\.[0-9]+\.(exposed|lost)")


class _RecoveredLog(NamedTuple):
    path: Path
    owner: str
    file_id: str
    is_exposed: bool


def get_file_name(file_id: str) -> str:
    return file_id.partition("-")[0] + ".audit"


def find_lost_files(audit_directory: Path) -> dict[str, Path]:
    """Return the files that this node has recovered for good, by the ids of their copies."""
    logs = _list_logs(audit_directory)
    return {each.file_id + ORIGIN_SEPARATOR + each.owner: each.path for each in logs if not each.is_exposed}


def merge_parts(parts: list[CopyPart]) -> list[CopyPart]:
    """Join each run of consecutive parts that are contiguous in one file."""
    runs: list[list[CopyPart]] = []
    next_position = None
    for part in parts:
        if (part.file_id, part.offset) != next_position:
            runs.append([])
        runs[-1].append(part)
        next_position = part.file_id, part.offset + len(part.content)
    return [replace(run[0], content=b"".join([part.content for part in run])) for run in runs]


def _get_origin(owner: str, file_id: str) -> str:
    return file_id.partition(ORIGIN_SEPARATOR)[2] or owner


def _list_logs(audit_directory: Path) -> list[_RecoveredLog]:
    logs = []
    for directory in list_recovered_logs(audit_directory):
        if (name := _LOG_NAME.fullmatch(directory.name)) and (
            path := directory / get_file_name(name[2])
        ).exists():
            logs.append(_RecoveredLog(path, name[1], name[2], name[3] == "exposed"))
    return logs


class CopyStore:
    def __init__(self, audit_directory: Path) -> None:
        self._audit_directory = audit_directory
        self._copies_directory = audit_directory / "copies"
        self._recovered_directory = audit_directory / RECOVERED_DIRECTORY
        self._page_starts = PageStarts()

    def truncate_unsynced_ends(self) -> None:
        """Call this first. After a power loss, a copy can have its size but not its content."""
        for owner in self.list_processes():
            for path in filter(_has_unsynced_end, self._find_hidden_files(owner).values()):
                os.truncate(path, _measure_valid_prefix(path))
                _sync_copy(path)

    def list_processes(self) -> list[str]:
        return [path.name for path in self._copies_directory.glob("*/")]

    def list_copies(self, owner: str) -> tuple[dict[str, int], list[str]]:
        """Return the sizes by file id, and the ids of the exposed copies."""
        exposed_paths = self._find_exposed_files(owner)
        paths = self._find_hidden_files(owner)
        for path in filter(_has_unsynced_end, paths.values()):
            _sync_copy(path)
        paths |= exposed_paths
        return {file_id: path.stat().st_size for file_id, path in paths.items()}, list(exposed_paths)

    def stream_block(self, owner: str, part: CopyPart) -> None:
        path = self._get_copy_path(owner, part.file_id)
        if not part.offset:
            self._create_copy(path)
        _write_part(path, part)

    def extend_copy(self, owner: str, part: CopyPart) -> int:
        """Return the copy's size."""
        path = self._get_copy_path(owner, part.file_id)
        self._require_free_space()
        if not path.exists():
            self._create_copy(path)
        if exposed_path := self._find_exposed_files(owner).get(part.file_id):
            exposed_path.rename(path)
            sync_path(path.parent)
            shutil.rmtree(exposed_path.parent)
        _write_part(path, part)
        _sync_copy(path)
        return path.stat().st_size

    def release_copy(self, owner: str, release: CopyRelease) -> None:
        file_id = release.file_id
        if (
            path := self._find_exposed_files(owner).get(file_id)
            or self._find_hidden_files(owner).get(file_id)
        ) is None:
            return
        if release.sha256 is not None:
            content = path.read_bytes()
            is_prefix = hashlib.sha256(memoryview(content)[: release.kept_bytes]).digest() == release.sha256
            # The difference is damage of the owner's file, unless the copy is damaged.
            kept_bytes = release.kept_bytes if is_prefix or _is_damaged(path, release.kept_bytes) else 0
            if kept_bytes < len(content):
                self._keep_lost_blocks(_get_origin(owner, file_id), path, kept_bytes)
        if path.suffix == _COPY_SUFFIX:
            path.with_suffix(_SYNCED_SIZE_SUFFIX).unlink(missing_ok=True)
            path.unlink()
        else:
            shutil.rmtree(path.parent)

    def expose_copies(self, owner: str) -> None:
        for file_id, path in self._find_hidden_files(owner).items():
            sync_path(path)
            directory = self._create_log(f"{owner}.{file_id}.{path.stat().st_size}.exposed")
            path.rename(directory / get_file_name(file_id))
            sync_path(directory)
        with suppress(FileNotFoundError):
            shutil.rmtree(self._copies_directory / owner)

    def list_incomplete_owners(self) -> list[str]:
        """Return the silent processes whose exposed copies lack the start of their log."""
        logs = [
            each
            for each in _list_logs(self._audit_directory)
            if each.is_exposed and ORIGIN_SEPARATOR not in each.file_id
        ]
        return sorted(
            {each.owner for each in logs} - {each.owner for each in logs if not int(each.path.stem)}
        )

    def read_chunk(self, request: RecoveredQuery) -> RecoveredChunk:
        logs = [
            (each.path.parent, _get_origin(each.owner, each.file_id))
            for each in _list_logs(self._audit_directory)
            if each.path.parent.name >= request.log_name
            and not (each.is_exposed and each.owner in request.live_processes)
        ]
        if not logs:
            return RecoveredChunk(AuditChunk([], None, None, None))
        directory, process = logs[0]
        is_continued = directory.name == request.log_name
        first_block, first_offset = (request.first_block, request.first_offset) if is_continued else (0, 0)
        chunk = read_chunk(
            directory, process, request.query, first_block, None, self._page_starts, first_offset
        )
        if chunk.next_block is not None:
            return RecoveredChunk(chunk, directory.name)
        return (
            RecoveredChunk(replace(chunk, next_block=0), logs[1][0].name)
            if logs[1:]
            else RecoveredChunk(chunk)
        )

    def _keep_lost_blocks(self, origin: str, path: Path, kept_bytes: int) -> None:
        blocks = (each for each in read_blocks(path) if isinstance(each, Block))
        if (first := next((each for each in blocks if each.end_offset > kept_bytes), None)) is None:
            return
        content, name = path.read_bytes()[first.offset :], f"{first.sequence:016}.audit"
        file_id = format_file_id(Path(name), first.digest)
        known_path = find_lost_files(self._audit_directory).get(file_id + ORIGIN_SEPARATOR + origin)
        if known_path is None or known_path.stat().st_size < len(content):
            write_atomically(self._create_log(f"{origin}.{file_id}.{len(content)}.lost") / name, content)
            if known_path is not None and content.startswith(known_path.read_bytes()):
                shutil.rmtree(known_path.parent)

    def _create_log(self, name: str) -> Path:
        directory = self._recovered_directory / name
        _create_directories(self._recovered_directory, directory)
        return directory

    def _create_copy(self, path: Path) -> None:
        self._require_free_space()
        _create_directories(self._copies_directory, path.parent)
        path.touch(mode=0o600)
        sync_path(path.parent)

    def _require_free_space(self) -> None:
        if shutil.disk_usage(self._audit_directory).free < MIN_FREE_BYTES:
            raise UnavailableError(f"the audit disk has less than {MIN_FREE_BYTES} bytes free for copies")

    def _get_copy_path(self, owner: str, file_id: str) -> Path:
        return self._copies_directory.joinpath(owner, file_id + _COPY_SUFFIX)

    def _find_hidden_files(self, owner: str) -> dict[str, Path]:
        paths = (self._copies_directory / owner).glob("*" + _COPY_SUFFIX)
        return {path.stem: path for path in paths if re.fullmatch(FILE_ID_PATTERN, path.stem)}

    def _find_exposed_files(self, owner: str) -> dict[str, Path]:
        logs = _list_logs(self._audit_directory)
        return {each.file_id: each.path for each in logs if each.is_exposed and each.owner == owner}


def _has_unsynced_end(path: Path) -> bool:
    try:
        return path.with_suffix(_SYNCED_SIZE_SUFFIX).read_bytes() != b"%d" % path.stat().st_size
    except FileNotFoundError:
        return True


def _sync_copy(path: Path) -> None:
    sync_path(path)
    path.with_suffix(_SYNCED_SIZE_SUFFIX).write_bytes(b"%d" % path.stat().st_size)


def _measure_valid_prefix(path: Path) -> int:
    byte_count = 0
    for block in read_blocks(path):
        if not isinstance(block, Block):
            break
        byte_count = block.end_offset
    return byte_count


def _is_damaged(path: Path, byte_count: int) -> bool:
    """Return whether the first `byte_count` bytes hold an invalid block. The last one may be incomplete."""
    for block in read_blocks(path):
        if not isinstance(block, Block):
            return not isinstance(block, TruncatedBlockError) or bool(block.fields["is_zero_filled"])
        if block.end_offset >= byte_count:
            break
    return False


def _create_directories(*directories: Path) -> None:
    for directory in directories:
        if not directory.exists():
            directory.mkdir(mode=0o700)
            sync_path(directory.parent)


def _write_part(path: Path, part: CopyPart) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    try:
        if part.offset <= os.fstat(descriptor).st_size:
            os.pwrite(descriptor, part.content, part.offset)
    finally:
        os.close(descriptor)
