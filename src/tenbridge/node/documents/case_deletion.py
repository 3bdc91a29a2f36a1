"""Deletion of all documents of a case from one shard."""

import asyncio
import secrets
from array import array

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import OverloadedError
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.documents import DELETE_CASES, DeleteCasesRequest
from tenbridge.protocol.method import Identity
from tenbridge.storage.commands import DeleteRowsCommand
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_case_ranges, get_case_id, select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.transport.network import Network

# These entries share one fsync.
MAX_ENTRIES_IN_FLIGHT = 8

_decode_ids = msgspec.msgpack.Decoder(list[str]).decode


class CaseDeletionService:
    """The leader finds the rows and the log names them, so a concurrent overwrite is never deleted."""

    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        network.register(DELETE_CASES, self._delete_cases)

    async def _delete_cases(self, caller: Identity, request: DeleteCasesRequest) -> int:
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        await replica.log.confirm_read()
        document_count = 0
        # A late duplicate must not delete what was written after the first request was acknowledged.
        if not replica.state.is_key_applied(request.key):
            document_count = await _delete_candidates(
                replica, request, await _find_candidates(replica, request)
            )
        if not request.dry_run:
            await replica.commit_command(DeleteRowsCommand(request.key, []), barrier=True)
        return document_count


async def _delete_candidates(
    replica: ShardReplica, request: DeleteCasesRequest, candidates: NDArray[np.int64]
) -> int:
    """Slices are committed as they are verified, so a retry continues where a timeout ended."""
    case_ids, document_count = set(request.case_ids), 0
    commands: list[DeleteRowsCommand] = []
    for start in range(0, len(candidates), MAX_ENTRY_ITEMS):
        part = candidates[start : start + MAX_ENTRY_ITEMS]
        rows = part[replica.rows.get_live_mask(part)].tolist()
        rows = await asyncio.to_thread(_verify_rows, replica.open_reader(), rows, case_ids)
        document_count += len(rows)
        if rows and not request.dry_run:
            commands.append(DeleteRowsCommand(secrets.token_bytes(16), rows))
        if len(commands) == MAX_ENTRIES_IN_FLIGHT or start + MAX_ENTRY_ITEMS >= len(candidates):
            await asyncio.gather(*map(replica.commit_command, commands))
            commands = []
    return document_count


async def _find_candidates(replica: ShardReplica, request: DeleteCasesRequest) -> NDArray[np.int64]:
    view, snapshot = replica.terms.get_view(), replica.rows
    if not view.is_searchable:
        raise OverloadedError(f"shard={request.shard} is indexing {view.pending_row_count} rows")
    # A row that is replaced during this loop is not listed, but is no longer live either.
    kept_rows = array("q")
    for encoded_ids in request.except_id_slices:
        kept_rows.extend(replica.state.store.find_rows(_decode_ids(encoded_ids)).values())
        await asyncio.sleep(0)
    return await asyncio.to_thread(_select_rows, view, snapshot, request.case_ids, np.asarray(kept_rows))


def _select_rows(
    view: TermView, snapshot: RowSnapshot, case_ids: list[str], kept_rows: NDArray[np.int64]
) -> NDArray[np.int64]:
    selection = select_rows(view, snapshot, encode_case_ranges(case_ids))
    rows = np.empty(0, np.int64) if selection is None else selection.find_live_rows()
    return rows[~np.isin(rows, kept_rows)]


def _verify_rows(reader: DocumentReader, rows: list[int], case_ids: set[str]) -> list[int]:
    """The term index also matches hash collisions, list elements and floats."""
    return [
        row
        for row, document in zip(rows, reader.read_documents(rows), strict=True)
        if get_case_id(document.metadata) in case_ids
    ]
