"""Reconciles a backup's documents with the rows that `tenbridge load` has saved since a loss.

Such a load could not see a row's lost chunks and flag. The chunks of one row are spread over all shards.
"""

import asyncio
from collections import defaultdict

from msgspec.structs import replace

from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S
from tenbridge.protocol.backup import (
    READ_LOADED_ROWS,
    RESTORE_ENTRIES,
    BackupPosition,
    LoadedRow,
    LoadedRowsRequest,
    RestoreRequest,
)
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR, get_parent_id
from tenbridge.protocol.documents import FIND_CHUNK_IDS, Document, LookupRequest, compute_shard
from tenbridge.transport.network import SiteClient


async def reconcile_rows(
    site: SiteClient, backup: BackupPosition, documents: list[Document]
) -> list[Document]:
    """Return the documents to restore. Chunks become private before their row, so a retry completes it."""
    rows = await _read_loaded_rows(
        site,
        backup,
        {_get_row_id(each) for each in documents if each.private or _get_row_id(each) != each.id},
    )
    remaining_documents, private_row_ids = [], []
    for document in documents:
        if (row := rows.get(_get_row_id(document))) is None:
            remaining_documents.append(document)
        elif row.id == document.id:
            remaining_documents.append(document)
            if document.private and row.has_assumed_flag:
                private_row_ids.append(row.id)
        elif not _is_surplus_chunk(document, row):
            remaining_documents.append(replace(document, private=document.private or row.private))
    if private_row_ids:
        shards = range(site.entry.shard_count)
        await asyncio.gather(
            *(_make_chunks_private(site, shard, backup, private_row_ids) for shard in shards)
        )
    return remaining_documents


def _get_row_id(document: Document) -> str:
    return document.id if document.is_chunk is False else get_parent_id(document.id) or document.id


def _is_surplus_chunk(document: Document, row: LoadedRow) -> bool:
    """An unmarked `ID#N` of release 0.1.0 may be a row of its own, so it is never dropped."""
    number = int(document.id.rpartition(CHUNK_SEPARATOR)[2])
    return bool(document.is_chunk) and row.chunk_count is not None and number > row.chunk_count


async def _read_loaded_rows(site: SiteClient, backup: BackupPosition, ids: set[str]) -> dict[str, LoadedRow]:
    ids_by_shard = defaultdict(list)
    for row_id in ids:
        ids_by_shard[compute_shard(row_id, site.entry.shard_count)].append(row_id)
    calls = (
        site.call_leader(
            shard, READ_LOADED_ROWS, LoadedRowsRequest(shard, backup, row_ids), BULK_WRITE_TIMEOUT_S
        )
        for shard, row_ids in ids_by_shard.items()
    )
    return {row.id: row for rows in await asyncio.gather(*calls) for row in rows}


async def _make_chunks_private(
    site: SiteClient, shard: int, backup: BackupPosition, row_ids: list[str]
) -> None:
    if ids := await site.call_leader(
        shard, FIND_CHUNK_IDS, LookupRequest(shard, row_ids), BULK_WRITE_TIMEOUT_S
    ):
        request = RestoreRequest(shard, backup, private_chunk_ids=ids)
        await site.call_leader(shard, RESTORE_ENTRIES, request, BULK_WRITE_TIMEOUT_S)
