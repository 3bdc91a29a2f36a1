"""The file that names the site and shard count of a node's data. See `node/state/placement.py`."""

import logging
from pathlib import Path

import msgspec

from tenbridge.config import SiteEntry
from tenbridge.files import write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "placement.json"


class Placement(msgspec.Struct, frozen=True):
    site: str
    shard_count: int

    def __str__(self) -> str:
        return f"site={self.site!r} with shard_count={self.shard_count}"


def read_placement(data_directory: Path) -> Placement | None:
    path = data_directory / _FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Placement)
    except FileNotFoundError:
        return None
    except ValueError as error:
        logger.warning("ignoring the corrupt file %s: %s", path, error)
        return None


def list_stored_shards(data_directory: Path) -> set[int]:
    return {
        int(suffix)
        for parent in ("documents", "log")
        for path in data_directory.glob(f"{parent}/shard-*")
        if (suffix := path.name.removeprefix("shard-")).isdecimal()
    }


def record_placement(data_directory: Path, site: SiteEntry) -> None:
    if (placement := Placement(site.name, site.shard_count)) != read_placement(data_directory):
        write_atomically(data_directory / _FILE_NAME, msgspec.json.encode(placement))
