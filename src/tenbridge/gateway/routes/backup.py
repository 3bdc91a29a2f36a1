"""The routes that read a backup page by page, and restore its pages into the running site."""

import asyncio
import base64
import io
import secrets
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from tenbridge.errors import CorruptionError, InvalidRequestError, TenbridgeError, UnavailableError
from tenbridge.gateway.parsing import SLICE_BYTES, SLICE_LINES, check_query
from tenbridge.gateway.writes.bodies import Budget, WriteAdmission
from tenbridge.gateway.writes.pipeline import Chunk, ItemT, WritePipeline
from tenbridge.gateway.writes.restored_denials import restore_denials
from tenbridge.gateway.writes.restored_rows import reconcile_rows
from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S, MAX_CHUNKS_IN_FLIGHT
from tenbridge.protocol import backup
from tenbridge.protocol.backup import (
    SECTIONS,
    BackupPosition,
    BackupQuery,
    ExportHandle,
    ExportRequest,
    ModelPart,
    Page,
    RestoreRequest,
    RestoreResponse,
    ShardEntries,
    SiteHeader,
)
from tenbridge.protocol.data_loss import EXCHANGE_POLICY_COPY, PolicyCopy
from tenbridge.protocol.document_limits import check_id, check_metadata_size, create_document
from tenbridge.protocol.documents import Document, StoredPair, compute_digest_shard, hash_document_id
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.versions import READ_MODEL, ReadModelRequest
from tenbridge.storage.document_store import parse_idempotency_key
from tenbridge.storage.origins import parse_entry_origin
from tenbridge.storage.shard_state import ControlState
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json, decode_query
from tenbridge.web.routes import Route, annotate_request

BINARY_MEDIA_TYPE = "application/octet-stream"
NEXT_CURSOR_HEADER = "X-Next-Cursor"
CALL_TIMEOUT_S = 20.0
KEYS_PER_ENTRY = 1_024
MAX_KEY_BYTES = 256


class _Cursor(msgspec.Struct, frozen=True, array_like=True):
    """Holds all state of a backup, so that any gateway can serve the next page, and serve it again.

    Shards go from the highest to 0, whose policy and version history are thus the newest. The models follow.
    """

    backup_id: str
    page_number: int
    shard: int
    export: ExportHandle | None = None
    section_index: int = 0
    start_key: bytes = b""
    model_index: int = 0
    model_offset: int = 0

    def encode(self) -> str:
        return base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()


def _parse_cursor(encoded: str) -> _Cursor:
    return msgspec.msgpack.decode(base64.urlsafe_b64decode(encoded), type=_Cursor)


def _get_backup_position(content: ShardEntries, next_cursor: str | None) -> BackupPosition:
    """An unchanged frame has its position in the cursor, unless an earlier release wrote it."""
    position, last_entries = None, []
    with suppress(ValueError, RecursionError):
        if export := _parse_cursor(next_cursor or "").export:
            position, last_entries = export.position, export.last_entries
    log_index, term = position or content.position or (0, 0)
    return BackupPosition(get_generation(term), log_index, int(content.time * 1_000), last_entries)


class BackupRoutes:
    def __init__(self, site: SiteClient, large_budget: Budget) -> None:
        self._site = site
        self._peers = {peer.name: peer for peer in site.peers}
        self._admission = WriteAdmission(large_budget)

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
            Route(
                "POST",
                "/v1/restore",
                self._restore_page,
                "Apply what is newer in one frame of a backup",
                ("admin",),
                bytes,
                RestoreResponse,
                request_media_type=BINARY_MEDIA_TYPE,
            ),
        ]

    async def _read_page(self, request: web.Request) -> web.Response:
        encoded_cursor, entry = decode_query(request, BackupQuery).cursor, self._site.entry
        content: SiteHeader | ShardEntries | ModelPart
        following: _Cursor | None
        if encoded_cursor is None:
            cursor = following = _Cursor(secrets.token_hex(16), 0, entry.shard_count - 1)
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

    def _decode_cursor(self, encoded: str) -> _Cursor:
        refusal = InvalidRequestError(f"cursor={encoded[:40]!r} was not issued by this site")
        try:
            cursor = _parse_cursor(encoded)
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

    async def _read_content(self, cursor: _Cursor) -> tuple[ShardEntries | ModelPart, _Cursor | None]:
        """An export closes only when the page after its last is requested, so that one can be read again."""
        if cursor.export is not None and cursor.section_index == len(SECTIONS):
            self._peers[cursor.export.node].notify(backup.CLOSE_EXPORT, cursor.export.export_id)
            if cursor.shard == 0:
                return await self._read_model_part(cursor, cursor.export)
            cursor = _Cursor(cursor.backup_id, cursor.page_number, cursor.shard - 1)
        export = cursor.export or await self._site.call_any(
            backup.OPEN_EXPORT, cursor.shard, CALL_TIMEOUT_S, cursor.shard
        )
        section = SECTIONS[cursor.section_index]
        request = ExportRequest(export.export_id, section, cursor.start_key)
        reply = await self._peers[export.node].call(backup.READ_EXPORT, request, CALL_TIMEOUT_S)
        section_index = cursor.section_index + (reply.next_key is None)
        following = replace(
            cursor, export=export, section_index=section_index, start_key=reply.next_key or b""
        )
        return ShardEntries(cursor.shard, export.time, section, reply.entries), following

    async def _read_model_part(
        self, cursor: _Cursor, export: ExportHandle
    ) -> tuple[ModelPart, _Cursor | None]:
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

    async def _restore_page(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path) as write:
            try:
                page, _ = await asyncio.to_thread(backup.read_frame, io.BytesIO(write.body))
            except CorruptionError as error:
                raise InvalidRequestError(error.detail) from error
            annotate_request(request, backup_id=page.backup_id[:32], page=page.number)
            return create_json_response(await self._restore_content(page))

    async def _restore_content(self, page: Page) -> RestoreResponse:
        match content := page.content:
            case SiteHeader(site, _) if site != self._site.entry.name:
                raise InvalidRequestError(f"the backup is of site={site!r}, not of {self._site.entry.name!r}")
            case ShardEntries(section="documents"):
                return await self._send_groups(
                    content,
                    page.next_cursor,
                    _parse_document,
                    lambda position, chunk: RestoreRequest(chunk.shard, position, chunk.items),
                )
            case ShardEntries(section="pairs"):
                await self._send_groups(
                    content,
                    page.next_cursor,
                    _parse_pair,
                    lambda position, chunk: RestoreRequest(chunk.shard, position, pairs=chunk.items),
                )
            case ShardEntries(section="tombstones"):
                await self._send_groups(
                    content,
                    page.next_cursor,
                    _parse_tombstone,
                    lambda position, chunk: RestoreRequest(
                        chunk.shard, position, deleted_digests=chunk.items
                    ),
                )
            case ShardEntries(section="state"):
                await restore_denials(self._site, content)
                values = [value for key, value in content.entries if key == backup.CONTROL_KEY]
                if content.shard == 0 and (copies := list(map(_parse_policy, values))):
                    await self._site.call_leader(0, EXCHANGE_POLICY_COPY, copies, CALL_TIMEOUT_S)
        if isinstance(content, ShardEntries) and content.section == "state":
            await self._restore_keys(content, _get_backup_position(content, page.next_cursor))
        return RestoreResponse(0, 0)

    async def _restore_keys(self, content: ShardEntries, position: BackupPosition) -> None:
        """An idempotency key is derived from its shard's number, so it matches only under that number."""
        if not 0 <= content.shard < self._site.entry.shard_count:
            return
        keys = [
            parse_idempotency_key(key) for key, _ in content.entries if key.startswith(backup.RESULT_PREFIX)
        ]
        if any(len(key) > MAX_KEY_BYTES for key in keys):
            raise InvalidRequestError(f"an idempotency key in section=state exceeds {MAX_KEY_BYTES} bytes")
        for start in range(0, len(keys), KEYS_PER_ENTRY):
            request = RestoreRequest(
                content.shard, position, idempotency_keys=keys[start : start + KEYS_PER_ENTRY]
            )
            await self._site.call_leader(content.shard, backup.RESTORE_ENTRIES, request, BULK_WRITE_TIMEOUT_S)

    async def _send_groups(
        self,
        content: ShardEntries,
        next_cursor: str | None,
        parse_entry: Callable[[bytes, bytes], tuple[str, ItemT]],
        create_request: Callable[[BackupPosition, Chunk[ItemT]], RestoreRequest],
    ) -> RestoreResponse:
        groups = await asyncio.to_thread(
            _group_by_origin, content, _get_backup_position(content, next_cursor)
        )
        responses = []
        for position, indexes in groups:
            responses += await self._send_entries(
                content, indexes, parse_entry, partial(create_request, position)
            )
        restored_count = sum(each.restored_count for each in responses)
        unordered_count = sum(each.unordered_count for each in responses)
        return RestoreResponse(restored_count, len(content.entries) - restored_count, unordered_count)

    async def _send_entries(
        self,
        content: ShardEntries,
        indexes: list[int],
        parse_entry: Callable[[bytes, bytes], tuple[str, ItemT]],
        create_request: Callable[[Chunk[ItemT]], RestoreRequest],
    ) -> list[RestoreResponse]:
        """Route by id, so that the site may have another shard count."""
        responses, slice_bytes = [], 0

        async def send_chunk(chunk: Chunk[ItemT]) -> None:
            request = create_request(chunk)
            documents = await reconcile_rows(self._site, request.backup, request.documents)
            request = replace(request, documents=documents)
            responses.append(
                await self._site.call_leader(
                    chunk.shard, backup.RESTORE_ENTRIES, request, BULK_WRITE_TIMEOUT_S
                )
            )

        shard_count = self._site.entry.shard_count
        async with WritePipeline(shard_count, send_chunk, MAX_CHUNKS_IN_FLIGHT) as pipeline:
            for position, index in enumerate(indexes, 1):
                key, value = content.entries[index]
                try:
                    document_id, item = parse_entry(key, value)
                    shard = compute_digest_shard(item, shard_count) if isinstance(item, bytes) else None
                    pipeline.add_item(position, document_id, item, len(key) + len(value), shard)
                except (ValueError, RecursionError) as error:
                    raise _create_entry_error(content, index) from error
                slice_bytes += len(value)
                if slice_bytes >= SLICE_BYTES or position % SLICE_LINES == 0:
                    slice_bytes = 0
                    await pipeline.send_full_chunks()
        return responses


def _create_entry_error(content: ShardEntries, index: int) -> InvalidRequestError:
    return InvalidRequestError(f"entry={index + 1} of section={content.section} is invalid")


def _group_by_origin(
    content: ShardEntries, position: BackupPosition
) -> list[tuple[BackupPosition, list[int]]]:
    """Return `position` with each origin that occurs in `content`, and the indexes of its entries."""
    groups, parse_origin = defaultdict(list), cache(partial(parse_entry_origin, backup=position))
    for index, (key, value) in enumerate(content.entries):
        origins = {"documents": key[backup.DOCUMENT_KEY_BYTES :], "tombstones": value}
        try:
            groups[parse_origin(origins.get(content.section, b""))].append(index)
        except (ValueError, RecursionError) as error:
            raise _create_entry_error(content, index) from error
    return [
        (replace(position, write_term=term, sources=sources, is_case_deletion=is_case_deletion), indexes)
        for (term, sources, is_case_deletion), indexes in groups.items()
    ]


def _parse_document(key: bytes, value: bytes) -> tuple[str, Document]:
    document = msgspec.msgpack.decode(value, type=Document)
    check_metadata_size(document.metadata)
    metadata = decode_json(document.metadata, dict)
    return document.id, create_document(
        document.id,
        document.text,
        metadata,
        document.private,
        document.is_chunk,
        document.source,
        document.chunk_count,
    )


def _parse_policy(value: bytes) -> PolicyCopy:
    try:
        access = msgspec.msgpack.decode(value, type=ControlState).access
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError("the policy in section=state is invalid") from error
    revoked_digests = tuple(sha256 for sha256, token in access.tokens.items() if token.is_revoked)
    return PolicyCopy(access.policy, access.training, is_backup=True, revoked_digests=revoked_digests)


def _parse_pair(key: bytes, value: bytes) -> tuple[str, StoredPair]:
    pair = msgspec.msgpack.decode(value, type=StoredPair)
    check_query(pair.query)
    check_id(pair.document_id, "document_id")
    return pair.document_id, pair


def _parse_tombstone(key: bytes, value: bytes) -> tuple[str, bytes]:
    digest = key[1:]
    if key.startswith(backup.PLAIN_TOMBSTONE_PREFIX):
        check_id(key[1:].decode())
        digest = hash_document_id(key[1:])
    elif len(digest) != len(hash_document_id(b"")):
        raise ValueError(f"the digest has size={len(digest)}")
    return digest.hex(), digest
