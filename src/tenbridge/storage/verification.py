"""Reads every block of a closed database in a process of its own, which checks the blocks' checksums.

An iterator holds the GIL, so a thread would take it from the searches (journal/restarts-under-load.md).
"""

import os
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

from tenbridge.storage.database import open_database

NICENESS = 10
_DATABASE_ERROR_EXIT_CODE = 3
_CANCELLATION_INTERVAL_S = 0.05

_verification_lock = threading.Lock()
_cancellation = threading.Event()


def cancel_verifications() -> None:
    """Make the running and all later verifications raise OSError. A stopping node joins their threads."""
    _cancellation.set()


def verify_database(directory: Path) -> None:
    """Raise RocksDB's error for `translate_errors`. Blocks, and verifies one database at a time."""
    command = [sys.executable, "-P", "-m", __name__, str(directory)]
    with (
        _verification_lock,
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as process,
    ):
        output = None
        while output is None:
            if _cancellation.is_set():
                process.kill()
            with suppress(subprocess.TimeoutExpired):
                output, _ = process.communicate(timeout=_CANCELLATION_INTERVAL_S)
    if process.returncode == _DATABASE_ERROR_EXIT_CODE:
        raise Exception(output.decode(errors="replace"))
    if process.returncode:
        raise OSError(f"the verification of directory={directory} ended with exit_code={process.returncode}")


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
