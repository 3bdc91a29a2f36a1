"""Removes the records that an abandoned import or discard has left without some of their chunks.

A search must not return a part of a record, and a delete misses the chunks that follow a gap.
"""

import asyncio
import logging
import secrets
from collections import defaultdict
from functools import partial

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.documents.shared_jobs import ShardTasks
from tenbridge.node.state.data_loss import require_chunk_links
from tenbridge.node.state.shards import ShardReplica
from tenbridge.protocol.chunk_ids import get_chunk_index, get_record_id, is_chunk_id
from tenbridge.protocol.restore import AWAIT_ALL_CHUNK_LINKS
from tenbridge.service import TaskSet
from tenbridge.storage.chunk_links import count_legacy_rows, has_link
from tenbridge.storage.commands import ChangeRecoveryCommand, DeleteRowsCommand
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.recovery_state import PARTIAL_BACKUP_ID
from tenbridge.storage.rows import RowSnapshot
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

ROWS_PER_READ = 256


class PartialRecordRemover:
    def __init__(self, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._tasks = ShardTasks(tasks, "remove partial records")

    async def remove_records(self, replica: ShardReplica) -> None:
        """Do nothing unless the shard has abandoned an import. A retry joins the earlier attempt."""
        recovery = replica.state.recovery
        if recovery.state.may_have_partial_records and not recovery.refuses_writes:
            function = partial(self._remove_records, replica, recovery.revision)
            await self._tasks.run_task(replica.shard, recovery.revision, function)

    async def _remove_records(self, replica: ShardReplica, revision: str) -> None:
        """The log names rows, so a record that a client saves meanwhile stays."""
        rows, first_rows = await asyncio.to_thread(_find_partial_rows, replica.rows, replica.open_reader())
        imported_row_count = count_legacy_rows(replica.state.store)
        if first_rows := {key: row for key, row in first_rows.items() if row < imported_row_count}:
            await require_chunk_links(self._site, AWAIT_ALL_CHUNK_LINKS)
            rows += [row for key, row in first_rows.items() if not has_link(replica.state.store, key)]
        for start in range(0, len(rows), MAX_ENTRY_ITEMS):
            if replica.state.recovery.revision != revision:
                return
            command = DeleteRowsCommand(secrets.token_bytes(16), rows[start : start + MAX_ENTRY_ITEMS])
            await replica.commit_command(command)
        await replica.commit_command(ChangeRecoveryCommand("keep", PARTIAL_BACKUP_ID, revision), barrier=True)
        logger.info("shard=%d removed row_count=%d of partial records", replica.shard, len(rows))


def _find_partial_rows(snapshot: RowSnapshot, reader: DocumentReader) -> tuple[list[int], dict[str, int]]:
    """Return the rows that belong to no whole record, and apart from them the solitary first chunks. Blocks.

    The latter may be legacy rows, whose further chunks are in other shards. A record's first row comes first,
    so an interrupted removal leaves no solitary first chunk.
    """
    rows_by_record: defaultdict[str, dict[int, int]] = defaultdict(dict)
    chunk_counts: dict[str, int] = {}
    for start in range(0, snapshot.row_count, ROWS_PER_READ):
        rows = snapshot.find_live_rows(start, start + ROWS_PER_READ).tolist()
        for row, document in zip(rows, reader.read_documents(rows), strict=True):
            is_legacy_chunk = document.is_chunk and not is_chunk_id(document.id)
            if document.chunk_count and not is_legacy_chunk:
                record_id, index = get_record_id(document.id), get_chunk_index(document.id)
                rows_by_record[record_id][index] = row
                if not index:
                    chunk_counts[record_id] = document.chunk_count
    partial_rows, first_rows = [], {}
    for record_id, chunk_rows in rows_by_record.items():
        indexes = range(chunk_counts.get(record_id, 0))
        if all(index in chunk_rows for index in indexes):
            partial_rows += [row for index, row in chunk_rows.items() if index not in indexes]
        elif len(chunk_rows) == 1:
            first_rows[record_id] = chunk_rows[0]
        else:
            partial_rows += [chunk_rows[index] for index in sorted(chunk_rows)]
    return partial_rows, first_rows
