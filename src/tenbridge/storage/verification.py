"""Reads every block of a closed database in a process of its own, which checks the blocks' checksums.

An iterator holds the GIL, so a thread would take it from the searches (journal/restarts-under-load.md).
"""

import os
import subprocess
import sys
import threading
from pathlib import Path

from tenbridge.storage.database import open_database

NICENESS = 10
_DATABASE_ERROR_EXIT_CODE = 3

_verification_lock = threading.Lock()


def verify_database(directory: Path) -> None:
    """Raise RocksDB's error for `translate_errors`. Blocks, and verifies one database at a time."""
    with _verification_lock:
        command = [sys.executable, "-P", "-m", __name__, str(directory)]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=False)
    if result.returncode == _DATABASE_ERROR_EXIT_CODE:
        raise Exception(result.stdout.decode(errors="replace"))
    if result.returncode:
        raise OSError(f"the verification of directory={directory} ended with exit_code={result.returncode}")


def _read_all_blocks(directory: Path) -> None:
    database = open_database(directory, read_only=True)
    iterator = database.iter()
    iterator.seek_to_first()
    while iterator.valid():
        iterator.next()
    iterator.status()


if __name__ == "__main__":
    os.nice(NICENESS)
    try:
        _read_all_blocks(Path(sys.argv[1]))
    except Exception as error:
        sys.stdout.write(str(error))
        sys.exit(_DATABASE_ERROR_EXIT_CODE)
