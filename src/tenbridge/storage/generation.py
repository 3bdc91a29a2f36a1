"""The file that names the restore from which a node's data descends. See `node/state/generation.py`."""

import time
import zlib
from contextlib import suppress
from pathlib import Path

from tenbridge.errors import CorruptionError
from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.protocol.generations import GENERATION_DURATION_MS

_FILE_NAME = "generation"


def read_clock_generation() -> int:
    return time.time_ns() // 1_000_000 // GENERATION_DURATION_MS


def read_generation(data_directory: Path) -> int:
    path = data_directory / _FILE_NAME
    try:
        content = read_state_bytes(path)
        number = int(content.partition(b" ")[0])
        # Earlier releases wrote only the number.
        return number if content == _encode_generation(number) else int(content)
    except FileNotFoundError:
        return 0
    except ValueError as error:
        raise CorruptionError(
            f"{path} is corrupt; copy it from another node, or replace this node"
        ) from error


def write_generation(data_directory: Path, number: int) -> None:
    write_atomically(data_directory / _FILE_NAME, _encode_generation(number))


def add_generation_checksum(data_directory: Path) -> None:
    """Rewrite the file of an earlier release. A full disk postpones that to the next start."""
    number = read_generation(data_directory)
    if number and (data_directory / _FILE_NAME).read_bytes() != _encode_generation(number):
        with suppress(OSError):
            write_generation(data_directory, number)


def _encode_generation(number: int) -> bytes:
    return b"%d crc32=%08x\n" % (number, zlib.crc32(b"%d" % number))
