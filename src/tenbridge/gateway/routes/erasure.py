"""The route that forces an erasure at every node of the site."""

import asyncio
import secrets

from aiohttp import web
from msgspec.structs import replace

from tenbridge.audit.log import AuditRecorder
from tenbridge.errors import DeadlineExceededError, TenbridgeError, UnreachableError
from tenbridge.gateway.writes.bodies import MAX_SMALL_BODY_BYTES
from tenbridge.protocol.erasure import (
    CONFIRMATION_TIMEOUT_S,
    ERASE_DEAD_ROWS,
    ERASURE_REPLY_S,
    READ_ERASURE_SCOPE,
    EraseDeadRowsRequest,
    ErasureReceipt,
    ErasureRequest,
    ErasureResponse,
    NodeReceipt,
    PendingNode,
    UnwipedNodes,
)
from tenbridge.protocol.method import Empty
from tenbridge.protocol.placement import CONFIRM_WIPED_NODE
from tenbridge.transport.network import Peer, SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, get_request_id, get_token, read_body

NODE_TIMEOUT_S = ERASURE_REPLY_S + 3
SCOPE_TIMEOUT_S = CONFIRMATION_TIMEOUT_S + 3

_UNWIPED_DETAIL = "was removed while it was down; wipe its disk, and run `tenbridge erase --wiped {name}`"


class ErasureRoute:
    def __init__(self, site: SiteClient, audit: AuditRecorder) -> None:
        self._site = site
        self._audit = audit

    def list_routes(self) -> list[Route]:
        summary = "Erase deleted documents from all files now; 202 until every node has finished"
        return [
            Route(
                "POST", "/v1/erasures", self._erase_rows, summary, ("admin",), ErasureRequest, ErasureResponse
            ),
            Route(
                "DELETE",
                "/v1/unwiped-nodes/{name}",
                self._confirm_wiped_node,
                "State that the disk of a removed node is wiped or destroyed",
                ("admin",),
                response_type=UnwipedNodes,
            ),
        ]

    async def _confirm_wiped_node(self, request: web.Request) -> web.Response:
        name = request.match_info["name"].encode(errors="replace").decode()
        placement = await self._site.call_leader(0, CONFIRM_WIPED_NODE, name, SCOPE_TIMEOUT_S)
        return create_json_response(UnwipedNodes(placement.unwiped_nodes))

    async def _erase_rows(self, request: web.Request) -> web.Response:
        body = decode_json(await read_body(request, MAX_SMALL_BODY_BYTES) or b"{}", ErasureRequest)
        erasure_id = body.erasure_id or secrets.token_hex(16)
        # A node that has finished can copy a database from one that has not, and then withdraws its receipt.
        # Two equal answers of every node show that all were free of the dead rows at the same time.
        nodes: list[NodeReceipt] = []
        while nodes != (results := await self._request_erasures(erasure_id)):
            if pending_nodes := [result for result in results if isinstance(result, PendingNode)]:
                return create_json_response(ErasureResponse(erasure_id, None, pending_nodes), 202)
            nodes = [result for result in results if isinstance(result, NodeReceipt)]
        self._audit.record_event(
            "erasure_receipt", get_token(request), get_request_id(request), erasure_id=erasure_id
        )
        await self._audit.persist_records()
        return create_json_response(
            ErasureResponse(erasure_id, ErasureReceipt(erasure_id, self._site.entry.name, nodes), [])
        )

    async def _request_erasures(self, erasure_id: str) -> list[NodeReceipt | PendingNode]:
        """A node whose replicas have moved counts until it has deleted them, or its disk is wiped."""
        placement = self._site.placement
        nodes = {node.name: node for node in placement.nodes if node.may_store_data}
        request = EraseDeadRowsRequest(erasure_id, placement_revision=placement.revision)
        peers = [peer for peer in self._site.peers if peer.name in nodes]
        results = await asyncio.gather(
            *(_request_erasure(peer, nodes[peer.name].is_restarting, request) for peer in peers)
        )
        return results + [
            PendingNode(name, False, _UNWIPED_DETAIL.format(name=name)) for name in placement.unwiped_nodes
        ]


async def _request_erasure(
    peer: Peer, is_restarting: bool, request: EraseDeadRowsRequest
) -> NodeReceipt | PendingNode:
    try:
        progress = await peer.call(ERASE_DEAD_ROWS, request, NODE_TIMEOUT_S)
        if progress.needs_scope:
            scope = await peer.call(READ_ERASURE_SCOPE, Empty(), SCOPE_TIMEOUT_S)
            progress = await peer.call(ERASE_DEAD_ROWS, replace(request, scope=scope), NODE_TIMEOUT_S)
    except (UnreachableError, DeadlineExceededError):
        return PendingNode(
            peer.name, is_restarting, "restarting for a move" if is_restarting else "does not answer"
        )
    except TenbridgeError as error:
        return PendingNode(peer.name, True, error.detail)
    return progress.receipt or PendingNode(peer.name, True, progress.step)
