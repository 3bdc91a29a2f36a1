"""The routes that import a backup into the running site, or accept the site's state without one."""

import asyncio
import io
from collections.abc import Awaitable, Callable
from itertools import chain, groupby

import msgspec
from aiohttp import web
from msgspec.structs import replace

from tenbridge.errors import (
    ConflictError,
    CorruptionError,
    FeatureLevelError,
    InvalidRequestError,
    NewerDataError,
)
from tenbridge.gateway.parsing import SLICE_BYTES, SLICE_LINES, check_query
from tenbridge.gateway.routes.backup import BINARY_MEDIA_TYPE
from tenbridge.gateway.writes.bodies import MAX_SMALL_BODY_BYTES, Budget, WriteAdmission
from tenbridge.gateway.writes.pipeline import Chunk, ItemT, WritePipeline
from tenbridge.gateway.writes.restore_plan import ShardActions, check_action_result, plan_finish, plan_start
from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S
from tenbridge.protocol import backup
from tenbridge.protocol.backup import Page, ShardEntries, SiteHeader
from tenbridge.protocol.chunk_ids import get_record_id, is_chunk_id
from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.protocol.document_limits import (
    check_id,
    check_metadata_size,
    check_stored_id,
    create_document,
    measure_document_bytes,
)
from tenbridge.protocol.documents import Document, StoredPair, compute_digest_shard, hash_document_id
from tenbridge.protocol.feature_levels import require_supported_level
from tenbridge.protocol.restore import (
    IMPORT_ENTRIES,
    MAX_BACKUP_ID_LENGTH,
    RESTORE_POLICY,
    UPDATE_RECOVERY,
    AcceptanceResponse,
    BackupReference,
    ImportRequest,
    RecoveryRequest,
    RestoreProgress,
    RestoreRequest,
    RestoreResponse,
    ShardReport,
)
from tenbridge.protocol.write_keys import FORMER_SHARDS_KEY, MAX_CHUNKS_IN_FLIGHT, list_overlapping_shards
from tenbridge.storage.document_store import parse_idempotency_key
from tenbridge.storage.shard_state import ControlState
from tenbridge.storage.watches import select_watch_entries
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request, read_body

KEYS_PER_ENTRY = 1_024
MAX_KEY_BYTES = 256


class RestoreRoutes:
    def __init__(
        self, site: SiteClient, large_budget: Budget, prepare_writes: Callable[[], Awaitable[None]]
    ) -> None:
        self._prepare_writes = prepare_writes
        self._site = site
        self._admission = WriteAdmission(large_budget)

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/restore/start",
                self._handle_start,
                "Compare the shards with a backup, and start or resume its import",
                ("admin",),
                RestoreRequest,
                RestoreProgress,
            ),
            Route(
                "POST",
                "/v1/restore",
                self._handle_frame,
                "Import one frame of a backup",
                ("admin",),
                bytes,
                RestoreResponse,
                request_media_type=BINARY_MEDIA_TYPE,
            ),
            Route(
                "POST",
                "/v1/restore/finish",
                self._handle_finish,
                "End the import of a backup, so that its shards accept writes",
                ("admin",),
                RestoreRequest,
                RestoreProgress,
            ),
            Route(
                "POST",
                "/v1/restore/accept-loss",
                self._accept_loss,
                "Let the shards that lost data accept writes without a restore",
                ("admin",),
                response_type=AcceptanceResponse,
            ),
        ]

    async def _handle_start(self, request: web.Request) -> web.Response:
        body = await _read_restore_request(request)
        return create_json_response(await self._start_restore(body, has_positions=True))

    async def _handle_finish(self, request: web.Request) -> web.Response:
        body = await _read_restore_request(request)
        return create_json_response(await self._finish_restore(body, has_positions=True))

    async def _handle_frame(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path) as write:
            try:
                page, _ = await asyncio.to_thread(backup.read_frame, io.BytesIO(write.body))
            except CorruptionError as error:
                raise InvalidRequestError(error.detail) from error
            if not 0 < len(page.backup_id) <= MAX_BACKUP_ID_LENGTH:
                raise InvalidRequestError(f"backup_id must have 1 to {MAX_BACKUP_ID_LENGTH} characters")
            annotate_request(request, backup_id=page.backup_id, page=page.number)
            return create_json_response(await self._restore_page(page))

    async def _restore_page(self, page: Page) -> RestoreResponse:
        """The first and the last frame of a file start and finish its restore, but name no positions."""
        response = RestoreResponse(0, 0)
        if isinstance(content := page.content, SiteHeader):
            await self._start_restore(RestoreRequest(page.backup_id, content.site), has_positions=False)
        elif isinstance(content, ShardEntries):
            _check_feature_level(content.feature_level)
            reference = BackupReference(page.backup_id, backup.parse_last_entry(page))
            response = await self._import_section(reference, content)
        if page.next_cursor is None:
            request = RestoreRequest(page.backup_id, self._site.entry.name)
            await self._finish_restore(request, has_positions=False)
        return response

    async def _start_restore(self, request: RestoreRequest, *, has_positions: bool) -> RestoreProgress:
        _check_feature_level(request.feature_level)
        if request.site != self._site.entry.name:
            raise InvalidRequestError(
                f"the backup is of site={request.site!r}, not of {self._site.entry.name!r}"
            )
        reports = await self._inspect_shards(request)
        actions = plan_start(request, reports, has_positions=has_positions)
        return await self._apply_actions(request, reports, actions)

    async def _finish_restore(self, request: RestoreRequest, *, has_positions: bool) -> RestoreProgress:
        reports = await self._inspect_shards(request)
        actions = plan_finish(request, reports, has_positions=has_positions)
        await self._prepare_writes()
        return await self._apply_actions(request, reports, actions)

    async def _accept_loss(self, request: web.Request) -> web.Response:
        shards = range(self._site.entry.shard_count)
        reports = await self._call_leaders([RecoveryRequest(shard, BackupReference()) for shard in shards])
        requests = [
            RecoveryRequest(
                shard, BackupReference(), "keep" if each.unfinished_backup_id else "accept", each.revision
            )
            for shard, each in enumerate(reports)
            if each.refuses_writes
        ]
        accepted_shards = [each.shard for each in requests]
        annotate_request(request, shards=accepted_shards)
        await self._prepare_writes()
        for shard, report in zip(accepted_shards, await self._call_leaders(requests), strict=True):
            if report.refuses_writes:
                raise ConflictError(f"shard={shard} has lost data again, or has started a restore")
        partial_shards = [each.shard for each in requests if each.action == "keep"]
        return create_json_response(AcceptanceResponse(accepted_shards, partial_shards))

    async def _inspect_shards(self, request: RestoreRequest) -> list[ShardReport]:
        shards = range(self._site.entry.shard_count)
        return await self._call_leaders([_create_shard_request(request, shard) for shard in shards])

    async def _apply_actions(
        self, request: RestoreRequest, reports: list[ShardReport], actions: ShardActions
    ) -> RestoreProgress:
        requests = [
            replace(_create_shard_request(request, shard), action=action, if_revision=reports[shard].revision)
            for shard, action in actions.items()
        ]
        for (shard, action), report in zip(actions.items(), await self._call_leaders(requests), strict=True):
            check_action_result(shard, action, report)
            reports[shard] = report
        statuses, revisions = [each.status for each in reports], [each.revision for each in reports]
        return RestoreProgress(statuses, revisions, reports[0].omits_watches)

    async def _call_leaders(self, requests: list[RecoveryRequest]) -> list[ShardReport]:
        calls = (
            self._site.call_leader(each.shard, UPDATE_RECOVERY, each, BULK_WRITE_TIMEOUT_S)
            for each in requests
        )
        return await asyncio.gather(*calls)

    async def _import_section(self, reference: BackupReference, content: ShardEntries) -> RestoreResponse:
        match content.section:
            case "documents":
                restored_count = await self._import_documents(reference, content)
                return RestoreResponse(restored_count, len(content.entries) - restored_count)
            case "pairs":
                await self._import_entries(
                    content,
                    _parse_pair,
                    lambda chunk: ImportRequest(chunk.shard, reference, pairs=chunk.items),
                )
            case "tombstones":
                await self._import_entries(
                    content,
                    _parse_tombstone,
                    lambda chunk: ImportRequest(chunk.shard, reference, deleted_digests=chunk.items),
                )
            case "state":
                await self._import_keys(reference, content)
                await self._import_watches(reference, content)
                if content.shard == 0 and (control := dict(content.entries).get(backup.CONTROL_KEY)):
                    await self._site.call_leader(
                        0, RESTORE_POLICY, _parse_policy(control), BULK_WRITE_TIMEOUT_S
                    )
        return RestoreResponse(0, 0)

    async def _import_keys(self, reference: BackupReference, content: ShardEntries) -> None:
        """A key is derived from its shard's number. Under another count, a shard must learn that number."""
        shard_count = self._site.entry.shard_count
        if not 0 <= content.shard < (former_count := content.shard_count or shard_count):
            return
        keys = [
            parse_idempotency_key(key) for key, _ in content.entries if key.startswith(backup.RESULT_PREFIX)
        ]
        if any(len(key) > MAX_KEY_BYTES for key in keys):
            raise InvalidRequestError(f"an idempotency key in section=state exceeds {MAX_KEY_BYTES} bytes")
        if keys and former_count != shard_count:
            keys += [FORMER_SHARDS_KEY, FORMER_SHARDS_KEY + b"%d" % content.shard]
        for shard in list_overlapping_shards(content.shard, former_count, shard_count):
            for start in range(0, len(keys), KEYS_PER_ENTRY):
                request = ImportRequest(
                    shard, reference, idempotency_keys=keys[start : start + KEYS_PER_ENTRY]
                )
                await self._site.call_leader(shard, IMPORT_ENTRIES, request, BULK_WRITE_TIMEOUT_S)

    async def _import_watches(self, reference: BackupReference, content: ShardEntries) -> None:
        entries = await asyncio.to_thread(select_watch_entries, content.entries)
        for start in range(0, len(entries), KEYS_PER_ENTRY):
            request = ImportRequest(0, reference, watch_entries=entries[start : start + KEYS_PER_ENTRY])
            await self._site.call_leader(0, IMPORT_ENTRIES, request, BULK_WRITE_TIMEOUT_S)

    async def _import_documents(self, reference: BackupReference, content: ShardEntries) -> int:
        """Return the number of saved documents. Searches expect a record's chunks in consecutive rows.

        Entries commit in any order, so none cuts a record. A frame can, so its ends are sent on their own.
        """
        restored_counts = []

        async def send_chunk(chunk: Chunk[list[Document]]) -> None:
            request = ImportRequest(chunk.shard, reference, list(chain.from_iterable(chunk.items)))
            restored_counts.append(
                await self._site.call_leader(chunk.shard, IMPORT_ENTRIES, request, BULK_WRITE_TIMEOUT_S)
            )

        records = await asyncio.to_thread(_parse_records, content)
        shard_count = self._site.entry.shard_count
        start = int(bool(records) and is_chunk_id(records[0][0].id))
        stop = len(records) - int(len(records) > start and bool(records[-1][0].chunk_count))
        for part in (records[:start], records[start:stop], records[stop:]):
            async with WritePipeline(
                shard_count, send_chunk, MAX_CHUNKS_IN_FLIGHT, get_weight=len
            ) as pipeline:
                for position, chunks in enumerate(part, 1):
                    pipeline.add_item(
                        position, chunks[0].id, chunks, sum(map(measure_document_bytes, chunks))
                    )
                    if position % SLICE_LINES == 0:
                        await pipeline.send_full_chunks()
        return sum(restored_counts)

    async def _import_entries(
        self,
        content: ShardEntries,
        parse_entry: Callable[[bytes, bytes], tuple[str, ItemT]],
        create_request: Callable[[Chunk[ItemT]], ImportRequest],
    ) -> None:
        """Entries are routed by id, for any shard count."""
        slice_bytes = 0

        async def send_chunk(chunk: Chunk[ItemT]) -> None:
            await self._site.call_leader(
                chunk.shard, IMPORT_ENTRIES, create_request(chunk), BULK_WRITE_TIMEOUT_S
            )

        shard_count = self._site.entry.shard_count
        async with WritePipeline(shard_count, send_chunk, MAX_CHUNKS_IN_FLIGHT) as pipeline:
            for position, (key, value) in enumerate(content.entries, 1):
                document_id, item = _parse_entry(content, position, parse_entry)
                shard = compute_digest_shard(item, shard_count) if isinstance(item, bytes) else None
                pipeline.add_item(position, document_id, item, len(key) + len(value), shard)
                slice_bytes += len(value)
                if slice_bytes >= SLICE_BYTES or position % SLICE_LINES == 0:
                    slice_bytes = 0
                    await pipeline.send_full_chunks()


async def _read_restore_request(request: web.Request) -> RestoreRequest:
    body = decode_json(await read_body(request, MAX_SMALL_BODY_BYTES), RestoreRequest)
    annotate_request(
        request, backup_id=body.backup_id, keep_shards=body.keep_shards, discard_shards=body.discard_shards
    )
    return body


def _check_feature_level(level: int) -> None:
    try:
        require_supported_level(level, "the backup")
    except NewerDataError as error:
        raise FeatureLevelError(error.detail) from error


def _create_shard_request(request: RestoreRequest, shard: int) -> RecoveryRequest:
    return RecoveryRequest(shard, BackupReference(request.backup_id, request.last_entries.get(shard)))


def _parse_entry(content: ShardEntries, position: int, parse: Callable[[bytes, bytes], ItemT]) -> ItemT:
    try:
        return parse(*content.entries[position - 1])
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"entry={position} of section={content.section} is invalid") from error


def _parse_records(content: ShardEntries) -> list[list[Document]]:
    """Group the consecutive chunks of each record. Blocks."""
    documents = (_parse_entry(content, index + 1, _parse_document) for index in range(len(content.entries)))
    return [list(chunks) for _, chunks in groupby(documents, lambda each: get_record_id(each.id))]


def _parse_document(key: bytes, value: bytes) -> Document:
    """The document is checked against the limits of a put, and is imported unchanged."""
    document = msgspec.msgpack.decode(value, type=Document)
    check_metadata_size(document.metadata)
    create_document(document.id, document.text, decode_json(document.metadata, dict), document.private)
    check_stored_id(document)
    return document


def _parse_policy(value: bytes) -> PolicyCopy:
    try:
        access = msgspec.msgpack.decode(value, type=ControlState).access
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError("the policy in section=state is invalid") from error
    return access.create_copy()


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
