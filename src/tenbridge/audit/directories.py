"""Finds audit logs: those below a path, and those that a process has left in its former directories."""

import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from tenbridge.audit.chain import DIGESTS_SUFFIX, list_files
from tenbridge.files import write_atomically

_HISTORY_FILE = "audit-directories.json"


def find_logs(path: Path, report_error: Callable[[OSError], None]) -> list[Path]:
    """Follow symbolic links, and list each log once. `report_error` gets what could hide a log."""
    logs: list[Path] = []
    visited: set[Path] = set()
    # Links come last, so that a log that has both kinds of path keeps its real one.
    roots = [path]

    def handle_error(error: OSError) -> None:
        # A running node removes directories, and only root reads a file system's lost+found.
        if not isinstance(error, FileNotFoundError) and Path(error.filename).name != "lost+found":
            report_error(error)

    while roots:
        for parent, directory_names, file_names in os.walk(roots.pop(0), onerror=handle_error):
            directory = Path(parent)
            if (real_path := directory.resolve()) in visited:
                directory_names.clear()
                continue
            visited.add(real_path)
            if any(name.endswith((".audit", DIGESTS_SUFFIX)) for name in file_names):
                logs.append(directory)
            for link in filter(os.path.islink, map(directory.joinpath, sorted(directory_names + file_names))):
                try:
                    link.stat()
                except OSError as error:
                    report_error(error)
                if link.name in directory_names:
                    roots.append(link)
    return sorted(logs)


def record_directory(data_directory: Path, directory: Path) -> list[Path]:
    """Note that the process's log is in `directory`, and return the other directories that it has used."""
    path, default_name = data_directory / _HISTORY_FILE, str((data_directory / "audit").resolve())
    try:
        names = msgspec.json.decode(path.read_bytes(), type=list[str])
    except (FileNotFoundError, ValueError):
        names = []
    if (name := str(directory.resolve())) not in (default_name, *names):
        write_atomically(path, msgspec.json.encode([*names, name]))
    return [Path(each) for each in (default_name, *names) if str(Path(each).resolve()) != name]


def describe_former_logs(directories: list[Path]) -> str | None:
    if names := [str(each) for each in directories if list_files(each)]:
        return (
            f"its earlier records are in {', '.join(names)} on its host, which `tenbridge audit export PATH` "
            "reads. Archive and then delete that log"
        )
    return None
