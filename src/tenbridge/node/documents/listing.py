"""Lists a shard's records from its in-memory ids."""

import asyncio
from collections.abc import Iterator
from itertools import pairwise

from tenbridge.clock import read_clock
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR, get_parent_id, is_chunk_id
from tenbridge.protocol.listing import ListedDocument, ShardListReply, ShardListRequest
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot

# About 0.3 ms of the event loop.
ROWS_PER_TURN = 512
ROWS_PER_BLOCK = 128 * ROWS_PER_TURN
# An id `ID#N` needs its document, which may be long.
MAX_READ_TIME_S = 0.002


async def list_records(shards: LocalShards, request: ShardListRequest) -> ShardListReply:
    """A shard that awaits its recovery does not answer, because its list would look complete."""
    replica = shards.get_replica(request.shard)
    await replica.log.confirm_read()
    replica.require_writable()
    store, snapshot, shared_rows = replica.state.store, replica.rows, replica.shared_rows
    reader, generation = store.open_reader(), store.loss_generation
    documents: list[ListedDocument] = []
    for start in _list_turn_starts(snapshot, request.start_row):
        rows = snapshot.find_live_rows(start, start + ROWS_PER_TURN)
        if request.private_only and not len(rows := rows[~shared_rows.get_live_mask(rows)]):
            await asyncio.sleep(0)
            continue
        turn_deadline = read_clock() + MAX_READ_TIME_S
        offsets = snapshot.id_offsets[start : min(start + ROWS_PER_TURN, snapshot.row_count) + 1]
        content = snapshot.id_bytes[offsets[0] : offsets[-1]].tobytes()
        bounds = list(pairwise((offsets - offsets[0]).tolist()))
        for row, is_shared in zip(rows.tolist(), shared_rows.get_live_mask(rows).tolist(), strict=True):
            document_id = content[slice(*bounds[row - start])].decode()
            if CHUNK_SEPARATOR in document_id:
                if read_clock() >= turn_deadline:
                    await asyncio.sleep(0)
                    turn_deadline = read_clock() + MAX_READ_TIME_S
                if _is_further_chunk(document_id, reader, row):
                    continue
            if len(documents) == request.limit:
                return ShardListReply(documents, row, generation)
            documents.append(ListedDocument(document_id, store.get_revision(row), not is_shared))
        await asyncio.sleep(0)
    return ShardListReply(documents, None, generation)


def _list_turn_starts(snapshot: RowSnapshot, start_row: int) -> Iterator[int]:
    """A block of dead rows takes only one turn, so that a page's time does not follow the shard's history."""
    for start in range(start_row, snapshot.row_count, ROWS_PER_BLOCK):
        stop = min(start + ROWS_PER_BLOCK, snapshot.row_count)
        has_live_row = snapshot.liveness[start >> 3 : (stop + 7) >> 3].any()
        yield from range(start, stop, ROWS_PER_TURN) if has_live_row else [start]


def _is_further_chunk(document_id: str, reader: DocumentReader, row: int) -> bool:
    """Only its marker tells a legacy chunk from a record such as `INV#2`."""
    return is_chunk_id(document_id) or bool(
        get_parent_id(document_id) and reader.read_documents([row])[0].is_chunk
    )
