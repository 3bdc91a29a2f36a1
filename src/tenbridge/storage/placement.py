"""Keeps a node from opening the shards of another site, shard count or node.

Ids map to shards by the shard count. Reads, deletes and erasure would miss documents that are stored in
another shard than their id's, or in a shard that the node does not host.
"""

import logging
from pathlib import Path

import msgspec

from tenbridge.config import SiteEntry
from tenbridge.errors import ConfigurationError
from tenbridge.files import write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "placement.json"


class _Placement(msgspec.Struct, frozen=True):
    site: str
    shard_count: int

    def __str__(self) -> str:
        return f"site={self.site!r} with shard_count={self.shard_count}"


def _read_placement(data_directory: Path) -> _Placement | None:
    path = data_directory / _FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Placement)
    except FileNotFoundError:
        return None
    except ValueError as error:
        logger.warning("ignoring the corrupt file %s: %s", path, error)
        return None


def check_placement(data_directory: Path, site: SiteEntry, node_name: str) -> None:
    """Without a placement file, as after an upgrade, only the shard numbers are checked."""
    stored_shards = {
        int(suffix)
        for parent in ("documents", "log")
        for path in data_directory.glob(f"{parent}/shard-*")
        if (suffix := path.name.removeprefix("shard-")).isdecimal()
    }
    hosted_shards = {shard for node in site.nodes if node.name == node_name for shard in node.shards}
    stored, expected = _read_placement(data_directory), _Placement(site.name, site.shard_count)
    is_compatible = stored in (None, expected) and stored_shards <= hosted_shards
    if stored_shards and not is_compatible:
        raise ConfigurationError(
            f"data_directory={data_directory} holds shards={sorted(stored_shards)} of "
            f"{stored or 'an unrecorded shard_count'}, but name={node_name!r} hosts "
            f"shards={sorted(hosted_shards)} of {expected}; use the configuration that wrote this directory, "
            "or an empty directory"
        )


def record_placement(data_directory: Path, site: SiteEntry) -> None:
    if (placement := _Placement(site.name, site.shard_count)) != _read_placement(data_directory):
        write_atomically(data_directory / _FILE_NAME, msgspec.json.encode(placement))
