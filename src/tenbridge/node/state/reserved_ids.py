"""Keeps a node from upgrading a shard that holds an id with the suffix that is now reserved for chunks.

Such an id would map to another shard, so nobody could read or delete its document. A put of the id before
the suffix could also delete it as a surplus chunk.
"""

from pathlib import Path

from tenbridge.errors import ConfigurationError
from tenbridge.protocol.chunk_ids import CHUNK_MARKER, is_chunk_id
from tenbridge.replication.host import get_group_directory
from tenbridge.replication.replica import scan_log_payloads
from tenbridge.storage.commands import DeleteCommand, PutCommand, RestoreDocumentsCommand, decode_command
from tenbridge.storage.document_store import list_live_ids_before_upgrade
from tenbridge.storage.placement import list_stored_shards

_MAX_LISTED_IDS = 100


def check_reserved_ids(data_directory: Path) -> None:
    """Changes no file, so the release that wrote `data_directory` still opens it after a refusal."""
    shards = list_stored_shards(data_directory)
    if ids := sorted(each for shard in shards for each in _list_reserved_ids(data_directory, shard)):
        raise ConfigurationError(
            f"data_directory={data_directory} is not upgraded, because {len(ids)} stored ids end with "
            f"{CHUNK_MARKER}N, which is now reserved for chunks: {ids[:_MAX_LISTED_IDS]}; start the previous "
            "release, save those documents under other ids, and delete them by id"
        )


def _list_reserved_ids(data_directory: Path, shard: int) -> list[str]:
    """The log holds the writes since the database's last flush. Repeating earlier ones changes nothing."""
    marker = CHUNK_MARKER.encode()
    stored_ids = list_live_ids_before_upgrade(data_directory / "documents" / f"shard-{shard}", marker)
    if stored_ids is None:
        return []
    ids = set(stored_ids)
    for payload in scan_log_payloads(get_group_directory(data_directory / "log", shard)):
        command = decode_command(payload) if marker in payload else None
        if isinstance(command, RestoreDocumentsCommand):
            command = command.put
        if isinstance(command, PutCommand):
            ids.update(command.ids)
        elif isinstance(command, DeleteCommand):
            ids.difference_update(command.ids)
    return [each for each in map(bytes.decode, ids) if is_chunk_id(each)]
