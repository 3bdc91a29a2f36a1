"""A node's copies of other processes' audit files. Every method blocks, and only `read_chunk` is thread-safe.

`copies/PROCESS/FILE_ID.copy` is a prefix of that process's file. It becomes a log of one file in `recovered/`
when the process turns out to have lost the file, or while the process is silent: then it is *exposed*.
"""

import hashlib
import os
import re
import shutil
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from tenbridge.audit.chain import RECOVERED_DIRECTORY, Block, list_files, list_recovered_logs, read_blocks
from tenbridge.audit.reading import PageStarts, read_chunk
from tenbridge.errors import UnavailableError
from tenbridge.files import sync_path, write_atomically
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.audit_copies import (
    FILE_ID_PATTERN,
    CopyPart,
    CopyRelease,
    RecoveredChunk,
    RecoveredQuery,
)

# Copies must not take the space that the node's own log needs.
MIN_FREE_BYTES = 1 << 30

_COPY_SUFFIX = ".copy"
# The size keeps an archive of an earlier state of the same file apart.
_LOG_NAME = re.compile(rf"(?P<process>.+)\.(?P<file_id>{FILE_ID_PATTERN})\.[0-9]+\.(?P<state>exposed|lost)")


class CopyStore:
    def __init__(self, audit_directory: Path) -> None:
        self._audit_directory = audit_directory
        self._copies_directory = audit_directory / "copies"
        self._recovered_directory = audit_directory / RECOVERED_DIRECTORY
        self._page_starts = PageStarts()

    def list_processes(self) -> list[str]:
        return [path.name for path in self._copies_directory.glob("*/")]

    def list_copies(self, process: str) -> tuple[dict[str, int], list[str]]:
        """Return the sizes by file id, and the ids of the exposed copies."""
        exposed_paths = self._find_exposed_files(process)
        paths = exposed_paths | {path.stem: path for path in self._list_copy_paths(process)}
        return {file_id: path.stat().st_size for file_id, path in paths.items()}, list(exposed_paths)

    def stream_block(self, process: str, part: CopyPart) -> None:
        path = self._get_copy_path(process, part.file_id)
        if not part.offset:
            self._create_copy(path)
        _write_part(path, part)

    def extend_copy(self, process: str, part: CopyPart) -> int:
        """Return the copy's size."""
        path = self._get_copy_path(process, part.file_id)
        self._require_free_space()
        if exposed_path := self._find_exposed_files(process).get(part.file_id):
            self._create_copy(path)
            exposed_path.rename(path)
            sync_path(path.parent)
            shutil.rmtree(exposed_path.parent)
        elif not path.exists():
            self._create_copy(path)
        _write_part(path, part)
        sync_path(path)
        return path.stat().st_size

    def release_copy(self, process: str, release: CopyRelease) -> None:
        if (copy_path := self._get_copy_path(process, release.file_id)).exists():
            self._expose_copy(process, copy_path)
        if (path := self._find_exposed_files(process).get(release.file_id)) is None:
            return
        if release.sha256 is not None:
            content = path.read_bytes()
            is_prefix = hashlib.sha256(memoryview(content)[: release.kept_bytes]).digest() == release.sha256
            if not is_prefix or release.kept_bytes < len(content):
                self._keep_lost_blocks(process, release, path, release.kept_bytes if is_prefix else 0)
        shutil.rmtree(path.parent)

    def expose_copies(self, process: str) -> None:
        for path in self._list_copy_paths(process):
            self._expose_copy(process, path)
        with suppress(OSError):
            (self._copies_directory / process).rmdir()

    def read_chunk(self, request: RecoveredQuery) -> RecoveredChunk:
        logs = [
            (directory, name["process"])
            for directory, name in self._list_logs()
            if directory.name >= request.log_name
            and not (name["state"] == "exposed" and name["process"] in request.live_processes)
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

    def _keep_lost_blocks(self, process: str, release: CopyRelease, path: Path, kept_bytes: int) -> None:
        blocks = [each for each in read_blocks(path) if isinstance(each, Block)]
        if first := next((each for each in blocks if each.end_offset > kept_bytes), None):
            content = path.read_bytes()[first.offset :]
            directory = self._create_log(f"{process}.{release.file_id}.{len(content)}.lost")
            write_atomically(directory / f"{first.sequence:016}.audit", content)

    def _expose_copy(self, process: str, path: Path) -> None:
        sync_path(path)
        directory = self._create_log(f"{process}.{path.stem}.{path.stat().st_size}.exposed")
        path.rename(directory / f"{path.stem.partition('-')[0]}.audit")
        sync_path(directory)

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

    def _get_copy_path(self, process: str, file_id: str) -> Path:
        return self._copies_directory / process / (file_id + _COPY_SUFFIX)

    def _list_copy_paths(self, process: str) -> list[Path]:
        return list((self._copies_directory / process).glob("*" + _COPY_SUFFIX))

    def _list_logs(self) -> list[tuple[Path, re.Match[str]]]:
        directories = list_recovered_logs(self._audit_directory)
        return [(each, name) for each in directories if (name := _LOG_NAME.fullmatch(each.name))]

    def _find_exposed_files(self, process: str) -> dict[str, Path]:
        return {
            name["file_id"]: path
            for directory, name in self._list_logs()
            if (name["process"], name["state"]) == (process, "exposed")
            for path in list_files(directory)
        }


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
