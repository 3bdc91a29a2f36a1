"""Keeps a node from opening the shards of another site, shard count or node.

Ids map to shards by the shard count. Reads, deletes and erasure would miss documents that are stored in
another shard than their id's, or in a shard that the node does not host.
"""

import asyncio
from collections.abc import Iterator
from pathlib import Path

from tenbridge.config import NodeConfig, SiteEntry
from tenbridge.errors import ConfigurationError
from tenbridge.protocol.chunk_ids import is_chunk_id
from tenbridge.protocol.data_loss import READ_NODE_HISTORY
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.generations import GENERATION_DURATION_MS
from tenbridge.protocol.method import Empty
from tenbridge.protocol.placement import SitePlacement
from tenbridge.replication.host import get_group_directory
from tenbridge.replication.replica import scan_log_payloads
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import PutCommand, RestoreDocumentsCommand, decode_command
from tenbridge.storage.document_store import scan_row_ids
from tenbridge.storage.placement import (
    Placement,
    list_stored_shards,
    open_placement_file,
    read_placement,
    record_placement,
)
from tenbridge.transport.network import SiteClient

# Per shard. Hashes are uniform, so no other shard count fits this many ids by chance.
MAX_CHECKED_IDS = 10_000
MAX_FALSE_REFUSAL_PROBABILITY = 1e-12
CONFIRMATION_INTERVAL_S = 1.0


def check_placement(data_directory: Path, site: SiteEntry, node_name: str) -> None:
    """Without a placement file, as after an upgrade, the stored ids must fit. Changes no file."""
    stored_shards = {
        shard
        for shard in list_stored_shards(data_directory)
        # A start with too high a shard count may have left shards without documents.
        if shard < site.shard_count or any(_scan_ids(data_directory, shard))
    }
    hosted_shards = {shard for node in site.nodes if node.name == node_name for shard in node.shards}
    stored, expected = read_placement(data_directory), Placement(site.name, site.shard_count)
    file = open_placement_file(data_directory)
    if stored and stored.node:
        if site.placement_revision or stored.has_moved or file.path.exists():
            # The node deletes the shards that have moved, once their leaders confirm that.
            hosted_shards |= stored_shards
    elif saved := (file.value or {}).get(site.name):
        # Without the owner's name, only the directory's own placement shows that a shard was this node's.
        hosted_shards = set(saved.get_hosted_shards(node_name))
    if stored is None:
        is_same = all(_fits_shard_count(data_directory, shard, site.shard_count) for shard in stored_shards)
    else:
        is_own = stored in (expected, Placement(site.name, site.shard_count, node_name, stored.has_moved))
        is_same = is_own or not list_stored_shards(data_directory)
    if not (is_same and stored_shards <= hosted_shards):
        raise ConfigurationError(
            f"data_directory={data_directory} holds shards={sorted(list_stored_shards(data_directory))} of "
            f"{stored or ('an unrecorded shard_count' if is_same else 'another shard_count')}, but "
            f"name={node_name!r} hosts shards={sorted(hosted_shards)} of {expected}; use the configuration "
            "that wrote this directory, or an empty directory"
        )


def _fits_shard_count(data_directory: Path, shard: int, shard_count: int) -> bool:
    checked_ids: set[bytes] = set()
    for document_id in _scan_ids(data_directory, shard):
        if compute_shard(document_id.decode(), shard_count) != shard:
            return False
        checked_ids.add(document_id)
        if len(checked_ids) == MAX_CHECKED_IDS:
            break
    return shard != 0 or not _has_higher_shard_count(data_directory, shard_count, len(checked_ids))


def _has_higher_shard_count(data_directory: Path, shard_count: int, id_count: int) -> bool:
    """The ids of shard 0 fit every lower count too, but then leave the end of its hash range empty."""
    if (shard_count / (shard_count + 1)) ** id_count > MAX_FALSE_REFUSAL_PROBABILITY:
        return False
    return all(compute_shard(each.decode(), shard_count + 1) == 0 for each in _scan_ids(data_directory, 0))


def _scan_ids(data_directory: Path, shard: int) -> Iterator[bytes]:
    """An earlier release chose another shard for a deleted id that has the suffix of a chunk."""
    return (each for each in _scan_all_ids(data_directory, shard) if not is_chunk_id(each.decode()))


def _scan_all_ids(data_directory: Path, shard: int) -> Iterator[bytes]:
    """The documents since the database's last flush are only in the log."""
    yield from scan_row_ids(data_directory / "documents" / f"shard-{shard}")
    for payload in scan_log_payloads(get_group_directory(data_directory / "log", shard)):
        command = decode_command(payload)
        if isinstance(command, RestoreDocumentsCommand):
            command = command.put
        if isinstance(command, PutCommand):
            yield from command.ids


def select_min_generation(config: NodeConfig, entry: SiteEntry, placement: SitePlacement, shard: int) -> int:
    """`replace --accept-data-loss` concerns no shard that has moved to the node since.

    `entry` is the provisioned one. Revisions and generations are both times, and nothing moves during a loss.
    """
    replacement_time_ms = config.min_generation * GENERATION_DURATION_MS
    was_hosted = entry.placement_revision <= replacement_time_ms and any(
        node.name == config.name for node in entry.get_replica_nodes(shard)
    )
    return config.min_generation if was_hosted or placement.revision <= replacement_time_ms else 0


class PlacementRecorder:
    """Records the placement of a new directory at once, and that of an upgraded one once all shards run.

    One node's ids can fit a wrong shard count, which the nodes of another shard then refuse.
    Create it before the shards are opened.
    """

    def __init__(self, data_directory: Path, site: SiteClient, node_name: str, tasks: TaskSet) -> None:
        self._directory = data_directory
        self._site = site
        self._entry = site.entry
        self._node_name = node_name
        if (stored := read_placement(data_directory)) or not list_stored_shards(data_directory):
            has_moved = bool(site.placement.revision or (stored and stored.has_moved))
            record_placement(data_directory, self._entry, node_name, has_moved)
        self._is_recorded = read_placement(data_directory) is not None
        tasks.run_periodically(
            self._confirm_placement,
            lambda: FALLBACK_INTERVAL_S if self._is_recorded else CONFIRMATION_INTERVAL_S,
            "record the placement",
        )

    async def _confirm_placement(self) -> None:
        if self._is_recorded:
            return
        histories = await self._site.call_all(READ_NODE_HISTORY, Empty(), CONFIRMATION_INTERVAL_S)
        shards = {shard for history in histories.values() for shard in history.initialized_shards}
        if shards == set(range(self._entry.shard_count)):
            await asyncio.to_thread(record_placement, self._directory, self._entry, self._node_name)
            self._is_recorded = True
