"""Deletion of all documents of a case from one shard."""

import asyncio
import secrets

from tenbridge.errors import OverloadedError
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.shards import LocalShards
from tenbridge.protocol.documents import DELETE_CASES, DeleteCasesRequest
from tenbridge.protocol.method import Empty, Identity
from tenbridge.storage.commands import DeleteRowsCommand
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_case_ranges, get_case_id, select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.transport.network import Network


class CaseDeletionService:
    """The leader finds the rows and the log names them, so a concurrent overwrite is never deleted."""

    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        network.register(DELETE_CASES, self._delete_cases)

    async def _delete_cases(self, caller: Identity, request: DeleteCasesRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        await replica.log.confirm_read()
        rows: list[int] = []
        # A late duplicate must not delete what was written after the first request was acknowledged.
        if not replica.state.is_key_applied(request.key):
            view = replica.terms.get_view()
            if not view.is_searchable:
                raise OverloadedError(f"shard={request.shard} is indexing {view.pending_row_count} rows")
            rows = await asyncio.to_thread(
                _find_case_rows, request, view, replica.rows, replica.open_reader()
            )
        while len(rows) > MAX_ENTRY_ITEMS:
            await replica.commit_command(DeleteRowsCommand(secrets.token_bytes(16), rows[-MAX_ENTRY_ITEMS:]))
            del rows[-MAX_ENTRY_ITEMS:]
        await replica.commit_command(DeleteRowsCommand(request.key, rows), barrier=True)
        return Empty()


def _find_case_rows(
    request: DeleteCasesRequest, view: TermView, snapshot: RowSnapshot, reader: DocumentReader
) -> list[int]:
    case_ids, except_ids = set(request.case_ids), set(request.except_ids)
    candidates = select_rows(view, snapshot, encode_case_ranges(case_ids))
    return [
        row
        for row in ([] if candidates is None else candidates.find_live_rows().tolist())
        if snapshot.get_id(row).decode() not in except_ids
        and get_case_id(reader.read_documents([row])[0].metadata) in case_ids
    ]
