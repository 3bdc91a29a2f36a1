"""The route that reads a backup page by page."""

import secrets

from aiohttp import web
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError, TenbridgeError, UnavailableError
from tenbridge.gateway.site_clock import SiteClock
from tenbridge.protocol import backup
from tenbridge.protocol.backup import (
    SECTIONS,
    BackupCursor,
    BackupQuery,
    ExportHandle,
    ExportRequest,
    ModelPart,
    Page,
    ShardEntries,
    SiteHeader,
    parse_cursor,
)
from tenbridge.protocol.versions import READ_MODEL, ReadModelRequest
from tenbridge.transport.network import Peer, SiteClient
from tenbridge.web.json import decode_query
from tenbridge.web.routes import Route, annotate_request

BINARY_MEDIA_TYPE = "application/octet-stream"
NEXT_CURSOR_HEADER = "X-Next-Cursor"
CALL_TIMEOUT_S = 20.0


class BackupRoutes:
    def __init__(self, site: SiteClient) -> None:
        self._site = site
        self._clock = SiteClock(site)
        self._measured_backup_id = ""

    @property
    def _peers(self) -> dict[str, Peer]:
        return {peer.name: peer for peer in self._site.peers}

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "GET",
                "/v1/backup",
                self._read_page,
                f"Read one frame of a backup; {NEXT_CURSOR_HEADER} continues it",
                ("admin",),
                response_media_type=BINARY_MEDIA_TYPE,
                query_type=BackupQuery,
            ),
        ]

    async def _read_page(self, request: web.Request) -> web.Response:
        encoded_cursor, entry = decode_query(request, BackupQuery).cursor, self._site.entry
        content: SiteHeader | ShardEntries | ModelPart
        following: BackupCursor | None
        if encoded_cursor is None:
            cursor = following = BackupCursor(secrets.token_hex(16), 0, entry.shard_count - 1)
            content = SiteHeader(entry.name, entry.shard_count)
        else:
            cursor = self._decode_cursor(encoded_cursor)
            content, following = await self._read_content(cursor)
        next_cursor = replace(following, page_number=cursor.page_number + 1).encode() if following else None
        annotate_request(request, backup_id=cursor.backup_id, page=cursor.page_number)
        return web.Response(
            body=backup.encode_frame(Page(cursor.backup_id, cursor.page_number, next_cursor, content)),
            content_type=BINARY_MEDIA_TYPE,
            headers={NEXT_CURSOR_HEADER: next_cursor} if next_cursor else None,
        )

    def _decode_cursor(self, encoded: str) -> BackupCursor:
        refusal = InvalidRequestError(f"cursor={encoded[:40]!r} was not issued by this site")
        try:
            cursor = parse_cursor(encoded)
        except ValueError as error:
            raise refusal from error
        if not (
            0 <= cursor.shard < self._site.entry.shard_count
            and 0 <= cursor.section_index < len(SECTIONS) + (cursor.export is not None)
            and (cursor.export is None or cursor.export.node in self._peers)
            and min(cursor.model_index, cursor.model_offset) >= 0
        ):
            raise refusal
        return cursor

    async def _read_content(
        self, cursor: BackupCursor
    ) -> tuple[ShardEntries | ModelPart, BackupCursor | None]:
        """An export closes only when the page after its last is requested, so that one can be read again."""
        if cursor.export is not None and cursor.section_index == len(SECTIONS):
            self._peers[cursor.export.node].notify(backup.CLOSE_EXPORT, cursor.export.export_id)
            if cursor.shard == 0:
                return await self._read_model_part(cursor, cursor.export)
            cursor = BackupCursor(cursor.backup_id, cursor.page_number, cursor.shard - 1)
        export = cursor.export or await self._open_export(cursor)
        section = SECTIONS[cursor.section_index]
        request = ExportRequest(export.export_id, section, cursor.start_key)
        reply = await self._peers[export.node].call(backup.READ_EXPORT, request, CALL_TIMEOUT_S)
        section_index = cursor.section_index + (reply.next_key is None)
        following = replace(
            cursor, export=export, section_index=section_index, start_key=reply.next_key or b""
        )
        return ShardEntries(
            cursor.shard,
            export.time,
            section,
            reply.entries,
            export.feature_level,
            self._site.entry.shard_count,
        ), following

    async def _open_export(self, cursor: BackupCursor) -> ExportHandle:
        """A late time would claim writes that the export lacks, so no single fast clock may set it."""
        if cursor.backup_id != self._measured_backup_id:
            await self._clock.measure_offsets()
            self._measured_backup_id = cursor.backup_id
        site_time = self._clock.read_earliest_time()
        export = await self._site.call_any(backup.OPEN_EXPORT, cursor.shard, CALL_TIMEOUT_S, cursor.shard)
        return replace(export, time=min(export.time, site_time))

    async def _read_model_part(
        self, cursor: BackupCursor, export: ExportHandle
    ) -> tuple[ModelPart, BackupCursor | None]:
        if cursor.model_index >= len(export.model_digests):
            raise UnavailableError("the site has not yet received its first model")
        sha256 = export.model_digests[cursor.model_index]
        request = ReadModelRequest(sha256, cursor.model_offset, needs_verification=True)
        for peer in sorted(self._site.peers, key=lambda peer: peer.name != export.node):
            try:
                chunk = await peer.call(READ_MODEL, request, CALL_TIMEOUT_S)
            except TenbridgeError:
                continue
            part, offset = ModelPart(sha256, chunk.content), cursor.model_offset + len(chunk.content)
            if offset < chunk.total_bytes:
                return part, replace(cursor, model_offset=offset)
            if cursor.model_index + 1 < len(export.model_digests):
                return part, replace(cursor, model_index=cursor.model_index + 1, model_offset=0)
            return part, None
        raise UnavailableError(f"no node delivered the weights with sha256={sha256}")
