"""The file that names the restore from which a node's data descends. See `node/state/generation.py`."""

import time
from pathlib import Path

from tenbridge.errors import CorruptionError
from tenbridge.files import write_atomically
from tenbridge.protocol.generations import GENERATION_DURATION_MS

_FILE_NAME = "generation"


def read_clock_generation() -> int:
    return time.time_ns() // 1_000_000 // GENERATION_DURATION_MS


def read_generation(data_directory: Path) -> int:
    path = data_directory / _FILE_NAME
    try:
        return int(path.read_bytes())
    except FileNotFoundError:
        return 0
    except ValueError as error:
        raise CorruptionError(
            f"{path} is corrupt; copy it from another node, or replace this node"
        ) from error


def write_generation(data_directory: Path, number: int) -> None:
    write_atomically(data_directory / _FILE_NAME, b"%d\n" % number)
