"""The auditor's route: one query over the logs of this gateway and of the site's nodes."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime

import msgspec
from aiohttp import web

from tenbridge.errors import InvalidRequestError, TenbridgeError, UnsupportedMethodError
from tenbridge.protocol.admin_api import AuditPage, AuditQuery, AuditRecord
from tenbridge.protocol.audit import CURSOR_END_SUFFIX, CURSOR_OFFSET_SUFFIX, READ_AUDIT, AuditChunk
from tenbridge.protocol.audit_copies import READ_RECOVERED_AUDIT, RecoveredChunk, RecoveredQuery
from tenbridge.transport.network import Peer, SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request, read_body

MAX_BODY_BYTES = 64 * 1024
READ_TIMEOUT_S = 10.0
# In a cursor, this joins a node's name and that of the next recovered log that it holds.
RECOVERED_SEPARATOR = "/recovered/"


class AuditRoutes:
    def __init__(
        self,
        gateway_name: str,
        query_own_log: Callable[[AuditQuery], Awaitable[AuditChunk]],
        site: SiteClient,
    ) -> None:
        self._gateway_name = gateway_name
        self._query_own_log = query_own_log
        self._site = site

    def list_routes(self) -> list[Route]:
        summary = "Read the audit records of this gateway and of the site's nodes"
        return [
            Route(
                "POST",
                "/v1/audit/query",
                self._query_logs,
                summary,
                ("auditor",),
                AuditQuery,
                AuditPage,
                is_audit_deferrable=True,
                is_read_only=True,
            )
        ]

    async def _query_logs(self, request: web.Request) -> web.Response:
        query = decode_json(await read_body(request, MAX_BODY_BYTES), AuditQuery)
        for name, value in (("since", query.since), ("until", query.until)):
            if value and not datetime.min.replace(tzinfo=UTC) <= value <= datetime.max.replace(tzinfo=UTC):
                raise InvalidRequestError(f"{name}={value.isoformat()} is outside the years 1 to 9999 in UTC")
        annotate_request(request, filters=msgspec.to_builtins(msgspec.structs.replace(query, cursor=None)))
        records: list[AuditRecord] = []
        cursor: dict[str, int] = {}
        problems: dict[str, str] = {}
        unread_processes: set[str] = set()
        failed_nodes: set[str] = set()

        async def read_log(key: str) -> None:
            process, is_recovered, _ = key.partition(RECOVERED_SEPARATOR)
            try:
                if key == self._gateway_name:
                    chunk = await self._query_own_log(query)
                elif (peer := self._site.find_peer(process)) is None:
                    problems[process] = "only that gateway serves its log"
                    return
                elif not is_recovered:
                    chunk = await peer.call(READ_AUDIT, query, READ_TIMEOUT_S)
                else:
                    reply = await self._read_recovered_log(peer, key, query)
                    key, chunk = process + RECOVERED_SEPARATOR + reply.next_log_name, reply.chunk
                    unread_processes.update(reply.unread_processes)
            except UnsupportedMethodError:
                # A node of the previous release holds no copies.
                return
            except TenbridgeError as error:
                problems[process] = error.detail
                failed_nodes.add(process)
                return
            records.extend(chunk.records)
            if chunk.next_block is not None:
                cursor[key] = chunk.next_block
                if chunk.end_block is not None:
                    cursor[key + CURSOR_END_SUFFIX] = chunk.end_block
                if chunk.next_offset:
                    cursor[key + CURSOR_OFFSET_SUFFIX] = chunk.next_offset
            if chunk.problem is not None:
                problems[key] = chunk.problem

        nodes = [peer.name for peer in self._site.peers if query.include_nodes]
        processes = [self._gateway_name, *nodes, *(name + RECOVERED_SEPARATOR for name in nodes)]
        if query.cursor:
            processes = [
                name for name in query.cursor if not name.endswith((CURSOR_END_SUFFIX, CURSOR_OFFSET_SUFFIX))
            ]
        # A process answers once the nodes have recovered what it has lost, so their copies are read last.
        for is_recovered in (False, True):
            keys = [each for each in processes if (RECOVERED_SEPARATOR in each) == is_recovered]
            # A node that has just failed is not awaited twice.
            await asyncio.gather(
                *[
                    read_log(each)
                    for each in keys
                    if each.partition(RECOVERED_SEPARATOR)[0] not in failed_nodes
                ]
            )
        page = AuditPage(
            records=records,
            cursor=cursor or None,
            problems=problems,
            gateway=self._gateway_name,
            other_gateways=sorted(
                unread_processes - {self._gateway_name, *(each.name for each in self._site.peers)}
            ),
        )
        return create_json_response(await asyncio.to_thread(_encode_records, page))

    async def _read_recovered_log(self, peer: Peer, key: str, query: AuditQuery) -> RecoveredChunk:
        cursor, prefix = query.cursor or {}, peer.name + RECOVERED_SEPARATOR
        request = RecoveredQuery(
            msgspec.structs.replace(query, cursor=None),
            frozenset([self._gateway_name, *(each.name for each in self._site.peers if each.is_connected)]),
            key.removeprefix(prefix),
            cursor.get(key, 0),
            cursor.get(key + CURSOR_OFFSET_SUFFIX, 0),
        )
        return await peer.call(READ_RECOVERED_AUDIT, request, READ_TIMEOUT_S)


def _encode_records(page: AuditPage) -> dict[str, object]:
    """Return the fields of `page`, with its records sorted and encoded. No step holds the GIL for long."""
    records = sorted(page.records, key=lambda record: record.time)
    encoded_records = [msgspec.Raw(msgspec.json.encode(record)) for record in records]
    return msgspec.structs.asdict(page) | {"records": encoded_records}
