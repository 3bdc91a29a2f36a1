"""The files that name the site, shard count and node of the data, and the nodes that hold each shard."""

import logging
from pathlib import Path
from typing import Annotated

import msgspec

from tenbridge.config import SiteEntry
from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.placement import SitePlacement
from tenbridge.storage.state_file import StateFile

logger = logging.getLogger(__name__)

_FILE_NAME = "placement.json"


class Placement(msgspec.Struct, frozen=True):
    """Release 0.2.0 knows only the first two fields. `has_moved` outlasts a lost `site-placements`."""

    site: str
    shard_count: int
    node: Annotated[str, gate_field(2, is_ignorable=True)] = ""
    has_moved: Annotated[bool, gate_field(2, is_ignorable=True)] = False

    def __str__(self) -> str:
        owner = f" on node={self.node!r}" if self.node else ""
        return f"site={self.site!r} with shard_count={self.shard_count}{owner}"


def read_placement(data_directory: Path) -> Placement | None:
    path = data_directory / _FILE_NAME
    try:
        return msgspec.json.decode(read_state_bytes(path), type=Placement)
    except FileNotFoundError:
        return None
    except ValueError as error:
        logger.warning("ignoring the corrupt file %s: %s", path, error)
        return None


def open_placement_file(data_directory: Path) -> StateFile[dict[str, SitePlacement]]:
    """It holds, by site, the placements that differ from the provisioned ones."""
    return StateFile(data_directory / "site-placements", dict[str, SitePlacement])


def list_stored_shards(data_directory: Path) -> set[int]:
    return {
        int(suffix)
        for parent in ("documents", "log")
        for path in data_directory.glob(f"{parent}/shard-*")
        if (suffix := path.name.removeprefix("shard-")).isdecimal()
    }


def record_placement(data_directory: Path, site: SiteEntry, node_name: str, has_moved: bool = False) -> None:
    placement = Placement(site.name, site.shard_count, node_name, has_moved)
    if placement != read_placement(data_directory):
        write_atomically(data_directory / _FILE_NAME, msgspec.json.encode(placement))
