"""Writes to the site's shards: single documents, NDJSON bodies and deletions."""

import codecs
import hashlib
import io
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import islice
from urllib.parse import unquote

import msgspec
from msgspec.structs import replace

from tenbridge.errors import (
    ConflictError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    TenbridgeError,
    UnavailableError,
    UnsupportedMethodError,
)
from tenbridge.gateway.parsing import (
    SLICE_BYTES,
    SLICE_LINES,
    RecordPut,
    find_line_id,
    parse_document_line,
    parse_pair_line,
)
from tenbridge.gateway.removal_witness import RemovalCopier
from tenbridge.gateway.writes.bodies import WriteRequest, list_cancelled_writes
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.gateway.writes.file_paths import find_omitted_file
from tenbridge.gateway.writes.legacy_chunks import LegacyChunkCleanup, find_marked_chunk_ids
from tenbridge.gateway.writes.pipeline import Chunk, ItemT, WritePipeline, gather_calls, is_final_error
from tenbridge.limits import (
    MAX_ENTRY_BYTES,
    MAX_ENTRY_DOCUMENTS,
    MAX_ENTRY_ITEMS,
    MAX_ID_BYTES,
    MAX_LOOKUP_IDS,
)
from tenbridge.protocol.access_requests import parse_request_id
from tenbridge.protocol.administration import CANCEL_ADMIN_ACTION
from tenbridge.protocol.api import WATCHES_PATH, BulkResponse, CancellationRequest, LineError, WriteKind
from tenbridge.protocol.document_limits import ReservedSourceError
from tenbridge.protocol.documents import (
    ADD_TRAINING_PAIRS,
    DELETE_CASES,
    DELETE_DOCUMENTS,
    PUT_DOCUMENTS,
    AddPairsRequest,
    DeleteCasesRequest,
    DeleteRequest,
    PutRequest,
    TrainingPair,
    compute_shard,
)
from tenbridge.protocol.indexing_cost import estimate_put_cost, is_put_paced
from tenbridge.protocol.removals import FIND_RETAINED_INDEXES, RetentionRequest
from tenbridge.protocol.write_keys import (
    CANCEL_COMMAND,
    CANCELLATION_NUMBER,
    CASE_CHUNK_NUMBER,
    KEY_BYTES,
    MAX_CHUNKS_IN_FLIGHT,
    MAX_DELETE_CHUNKS_IN_FLIGHT,
    CommandCancellation,
)
from tenbridge.transport.network import SiteClient

WRITE_TIMEOUT_S = 10.0
BULK_WRITE_TIMEOUT_S = 30.0
MAX_LINE_ERRORS = 100_000


def _merge_records(puts: Iterable[RecordPut]) -> list[RecordPut]:
    """Return each id's last record, with the effect of applying its records one after the other.

    The shard checks the first record's condition. A later record finds the id live, with a new revision.
    """
    records: dict[str, RecordPut] = {}
    for put in puts:
        if previous := records.pop(put.chunks[0].id, None):
            chunks, condition = put
            if condition is not None and condition is not True:
                raise ConflictError(
                    f"an earlier line has saved id={chunks[0].id!r}, against if_exists or if_revision"
                )
            if chunks[0].private is None:
                chunks = [replace(each, private=previous.chunks[0].private) for each in chunks]
            put = RecordPut(chunks, previous.condition)
        records[put.chunks[0].id] = put
    return list(records.values())


def _split_entry(key: bytes, items: list[ItemT]) -> list[tuple[bytes, list[ItemT]]]:
    """Return the idempotency key and the items of each half."""
    halves = (items[: len(items) // 2], items[len(items) // 2 :])
    return [
        (hashlib.sha256(key + b"%d" % index).digest()[: len(key)], half) for index, half in enumerate(halves)
    ]


async def _send_ids(pipeline: WritePipeline[str], ids: Iterable[str]) -> None:
    async with pipeline:
        for position, document_id in enumerate(ids, 1):
            pipeline.add_item(position, document_id, document_id, MAX_ID_BYTES)
            if position % SLICE_LINES == 0:
                await pipeline.send_full_chunks()


class DocumentWriter:
    """Every method is cancelled when its client disconnects, which drops the entries not sent yet."""

    def __init__(
        self, site: SiteClient, lease_duration_s: float, copy_removals: RemovalCopier | None = None
    ) -> None:
        self._site = site
        self._copy_removals = copy_removals
        self._shard_count = site.entry.shard_count
        # A write that hides a document is acknowledged only after the lease of a silent replica has expired.
        self._barrier_timeout_s = 2 * lease_duration_s
        self._delete_timeout_s = WRITE_TIMEOUT_S + self._barrier_timeout_s

    async def put_record(self, write: WriteRequest, put: RecordPut) -> int:
        """Return the revision of the first chunk."""
        cleanup = self._create_cleanup(write)
        shard = compute_shard(put.chunks[0].id, self._shard_count)
        is_paced = is_put_paced(len(put.chunks), estimate_put_cost(put.chunks[:1]))
        timeout_s = BULK_WRITE_TIMEOUT_S if is_paced else WRITE_TIMEOUT_S
        revision = await self._send_put(write, cleanup, shard, write.derive_key(shard, 0), [put], timeout_s)
        await cleanup.delete_chunks()
        return revision

    async def put_documents(self, write: WriteRequest) -> BulkResponse:
        cleanup = self._create_cleanup(write)

        async def send_chunk(chunk: Chunk[RecordPut]) -> list[LineError]:
            key, puts = write.derive_key(chunk.shard, chunk.number), _merge_records(chunk.items)
            await self._send_put(write, cleanup, chunk.shard, key, puts, BULK_WRITE_TIMEOUT_S)
            return []

        return await self._load_lines(
            write, cleanup, parse_document_line, send_chunk, MAX_ENTRY_DOCUMENTS, lambda put: len(put.chunks)
        )

    async def add_training_pairs(self, write: WriteRequest) -> BulkResponse:
        async def send_chunk(chunk: Chunk[TrainingPair]) -> list[LineError]:
            key = write.derive_key(chunk.shard, chunk.number)
            request = AddPairsRequest(chunk.shard, key, chunk.items, write.create_origin(self._shard_count))
            reply = await commit_request(
                self._site, chunk.shard, ADD_TRAINING_PAIRS, request, BULK_WRITE_TIMEOUT_S
            )
            detail = "document_id names no document of this site"
            return [
                LineError(chunk.positions[index], chunk.ids[index], NotFoundError.code, detail)
                for index in reply.unknown_indexes
            ]

        cleanup = self._create_cleanup(write)
        return await self._load_lines(write, cleanup, parse_pair_line, send_chunk, MAX_ENTRY_ITEMS)

    async def refuse_file_paths(self, write: WriteRequest, ids: Iterable[str]) -> None:
        """The result depends on the site's state, so it must agree with the other attempts of `write`."""
        if (file := await find_omitted_file(self._site, ids)) is None:
            return
        file_id, path = file
        await self._require_upgraded_leaders(f"id={path!r} is the source_path of the file id={file_id!r}")
        shard = compute_shard(path, self._shard_count)
        # A shard refuses an empty deletion if its cancellation key is applied, so this one tests that key.
        probe = DeleteRequest(shard, secrets.token_bytes(KEY_BYTES), [], write.derive_key(shard, 0))
        try:
            await commit_request(self._site, shard, DELETE_DOCUMENTS, probe, self._delete_timeout_s)
        except ConflictError:
            # An earlier attempt has passed this check, and may have deleted a record with the id `path`.
            return
        await self._cancel_entries(write, [CASE_CHUNK_NUMBER])
        raise ConflictError(
            f"id={path!r} names no document, but is the source_path of the file id={file_id!r}; "
            "nothing is deleted, so pass that id, or omit the path"
        )

    async def delete_documents(self, write: WriteRequest, ids: Iterable[str]) -> None:
        cleanup = self._create_cleanup(write)

        async def send_entry(shard: int, key: bytes, entry_ids: list[str]) -> None:
            cancellation_key = write.derive_key(shard, CANCELLATION_NUMBER)
            request = DeleteRequest(
                shard, key, entry_ids, cancellation_key, write.create_origin(self._shard_count)
            )
            reply = await commit_request(self._site, shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)
            await self._report_removal(shard)
            cleanup.add_records({entry_ids[index]: 1 for index in reply.linked_indexes})
            for half in _split_entry(key, list(dict.fromkeys(entry_ids))) if reply.needs_split else ():
                await send_entry(shard, *half)

        async def send_chunk(chunk: Chunk[str]) -> None:
            await send_entry(chunk.shard, write.derive_key(chunk.shard, chunk.number), chunk.items)

        pipeline = WritePipeline(self._shard_count, send_chunk, MAX_DELETE_CHUNKS_IN_FLIGHT)
        async with self._finish_write(write, cleanup, pipeline):
            await _send_ids(pipeline, ids)

    async def delete_cases(
        self, write: WriteRequest, case_ids: list[str], except_ids: Iterable[str], *, dry_run: bool
    ) -> int:
        """Return the number of documents. Those of one case are spread over all shards."""
        origin = write.create_origin(self._shard_count)
        requests = [
            DeleteCasesRequest(
                shard, write.derive_key(shard, CASE_CHUNK_NUMBER), case_ids, [], dry_run, origin
            )
            for shard in range(self._shard_count)
        ]
        call_leader = partial(commit_request, self._site, timeout_s=BULK_WRITE_TIMEOUT_S)

        async def add_slice(chunk: Chunk[str]) -> None:
            requests[chunk.shard].except_id_slices.append(msgspec.msgpack.encode(chunk.items))

        async def add_ids(ids: list[str]) -> None:
            await _send_ids(WritePipeline(self._shard_count, add_slice, MAX_DELETE_CHUNKS_IN_FLIGHT), ids)

        # The legacy chunks of an excepted record are in other shards, which do not receive its id.
        remaining_ids = iter(except_ids)
        while ids := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
            await add_ids(ids)
            await add_ids(await find_marked_chunk_ids(call_leader, self._shard_count, ids))
        timeout_s = BULK_WRITE_TIMEOUT_S + self._delete_timeout_s

        async def delete_in_shard(request: DeleteCasesRequest) -> int:
            document_count = await commit_request(self._site, request.shard, DELETE_CASES, request, timeout_s)
            await self._report_removal(request.shard)
            return document_count

        return sum(await gather_calls(map(delete_in_shard, requests)))

    async def cancel_write(self, cancellation: CancellationRequest, kind: WriteKind, user: str) -> None:
        numbers = [CASE_CHUNK_NUMBER] if cancellation.path == "/v1/deletions" else []
        if cancellation.path in ("/v1/training-pairs", "/v1/feedback"):
            # Only the leader checks their cancellation key, and one of release 0.2.0 does not. These entries
            # also follow all that it has proposed. A chunk that is full by size exceeds MAX_ENTRY_BYTES
            # together with the next one.
            full_count = cancellation.item_count // MAX_ENTRY_ITEMS
            numbers += range(1 + full_count + 2 * cancellation.body_bytes // MAX_ENTRY_BYTES)
        for write in list_cancelled_writes(cancellation, kind, user):
            if kind.subject == "site":
                key = write.derive_key(0, 0)
                await commit_request(self._site, 0, CANCEL_ADMIN_ACTION, key, self._delete_timeout_s)
            elif kind.subject == "watches":
                is_creation = cancellation.path == WATCHES_PATH
                await self._cancel_command(
                    0, write.derive_watch_id().encode() if is_creation else write.digest
                )
            elif kind.subject == "decisions":
                _, shard = parse_request_id(unquote(cancellation.path.split("/")[-2]))
                if shard < self._shard_count:
                    await self._cancel_command(shard, write.digest)
            else:
                await self._cancel_entries(write, numbers)

    async def _cancel_command(self, shard: int, request_digest: bytes) -> None:
        request = CommandCancellation(shard, request_digest)
        await commit_request(self._site, shard, CANCEL_COMMAND, request, self._delete_timeout_s)

    async def _cancel_entries(self, write: WriteRequest, numbers: Iterable[int] = ()) -> None:
        """Commit an empty deletion under the cancellation key, and then under the keys of chunk `numbers`.

        A shard applies each key once. In this order, a write that finds its key applied can tell why.
        """

        origin = write.create_origin(self._shard_count)

        async def use_key(shard: int, number: int) -> None:
            request = DeleteRequest(shard, write.derive_key(shard, number), [], origin=origin)
            await commit_request(self._site, shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)

        async def cancel_in_shard(shard: int) -> None:
            await use_key(shard, CANCELLATION_NUMBER)
            remaining_numbers = iter(numbers)
            while part := list(islice(remaining_numbers, MAX_DELETE_CHUNKS_IN_FLIGHT)):
                await gather_calls(use_key(shard, number) for number in part)

        await gather_calls(map(cancel_in_shard, range(self._shard_count)))

    @asynccontextmanager
    async def _finish_write(
        self, write: WriteRequest, cleanup: LegacyChunkCleanup, pipeline: WritePipeline[ItemT]
    ) -> AsyncIterator[None]:
        """No retry follows a final error, so the saved records lose their legacy chunks in that case too."""
        try:
            yield
        except TenbridgeError as error:
            if is_final_error(error):
                with suppress(ConflictError):
                    await cleanup.delete_chunks()
                if pipeline.chunk_count > 1:
                    # Another attempt may be in flight, and send the entries that this one has not.
                    await self._cancel_entries(write)
            raise
        await cleanup.delete_chunks()

    async def _load_lines(
        self,
        write: WriteRequest,
        cleanup: LegacyChunkCleanup,
        parse_line: Callable[[bytes], tuple[str, ItemT, int]],
        send_chunk: Callable[[Chunk[ItemT]], Awaitable[list[LineError]]],
        max_chunk_items: int,
        get_weight: Callable[[ItemT], int] = lambda item: 1,
    ) -> BulkResponse:
        errors: list[LineError] = []
        acknowledged_count = 0

        async def save_chunk(chunk: Chunk[ItemT]) -> None:
            nonlocal acknowledged_count
            chunk_errors = await send_chunk(chunk)
            acknowledged_count += len(chunk.items) - len(chunk_errors)
            errors.extend(chunk_errors)

        lines = io.BytesIO(write.body)
        lines.seek(len(codecs.BOM_UTF8) if write.body.startswith(codecs.BOM_UTF8) else 0)
        slice_bytes, has_upgraded_leaders = 0, False
        pipeline = WritePipeline(
            self._shard_count, save_chunk, MAX_CHUNKS_IN_FLIGHT, max_chunk_items, get_weight
        )
        async with self._finish_write(write, cleanup, pipeline), pipeline:
            for line_number, line in enumerate(lines, 1):
                try:
                    if not line.isspace():
                        pipeline.add_item(line_number, *parse_line(line))
                except InvalidRequestError as error:
                    if isinstance(error, ReservedSourceError) and not has_upgraded_leaders:
                        await self._require_upgraded_leaders(f"line={line_number}: {error.detail}")
                        has_upgraded_leaders = True
                    errors.append(LineError(line_number, find_line_id(line), error.code, error.detail))
                if len(errors) > MAX_LINE_ERRORS:
                    raise LimitExceededError(
                        f"line errors exceed the limit of {MAX_LINE_ERRORS} at line={line_number}, and valid "
                        f"lines before it may be saved; line={errors[0].line}: {errors[0].detail}"
                    )
                slice_bytes += len(line)
                if slice_bytes >= SLICE_BYTES or line_number % SLICE_LINES == 0:
                    slice_bytes = 0
                    await pipeline.send_full_chunks()
        return BulkResponse(acknowledged_count, sorted(errors, key=lambda error: error.line))

    async def _require_upgraded_leaders(self, detail: str) -> None:
        """Call it before refusing what release 0.2.0 accepts, whose leaders would acknowledge its retry."""
        try:
            await gather_calls(
                commit_request(
                    self._site, shard, FIND_RETAINED_INDEXES, RetentionRequest(shard, []), WRITE_TIMEOUT_S
                )
                for shard in range(self._shard_count)
            )
        except UnsupportedMethodError:
            raise UnavailableError(f"{detail}; a node has an earlier release than this gateway") from None

    async def _report_removal(self, shard: int) -> None:
        if self._copy_removals is not None:
            await self._copy_removals(shard)

    def _create_cleanup(self, write: WriteRequest) -> LegacyChunkCleanup:
        call_leader = partial(commit_request, self._site, timeout_s=self._delete_timeout_s)
        return LegacyChunkCleanup(call_leader, self._shard_count, write, self._report_removal)

    async def _send_put(
        self,
        write: WriteRequest,
        cleanup: LegacyChunkCleanup,
        shard: int,
        key: bytes,
        puts: list[RecordPut],
        timeout_s: float,
    ) -> int:
        """Return the first revision, if `puts` is one record. Their ids must be distinct."""
        documents = [document for chunks, _ in puts for document in chunks]
        if_exists = {chunks[0].id: condition for chunks, condition in puts if condition is not None}
        cancellation_key, origin = (
            write.derive_key(shard, CANCELLATION_NUMBER),
            write.create_origin(self._shard_count),
        )
        request = PutRequest(shard, key, documents, if_exists, cancellation_key, origin)
        await cleanup.link_chunks(documents)
        # Only the shard knows whether a shared put removes chunks, which needs a barrier too.
        is_private = any(each.private for each in documents)
        commit_timeout_s = timeout_s if is_private else WRITE_TIMEOUT_S / 2
        total_timeout_s = max(timeout_s, commit_timeout_s + self._barrier_timeout_s)
        reply = await commit_request(self._site, shard, PUT_DOCUMENTS, request, total_timeout_s)
        if is_private or reply.has_removed_chunks:
            await self._report_removal(shard)
        if reply.linked_indexes:
            # Only a line with `text` can announce legacy chunks.
            counts = {chunks[0].id: len(chunks) == 1 and chunks[0].chunk_count for chunks, _ in puts}
            linked_ids = (documents[index].id for index in reply.linked_indexes)
            cleanup.add_records({each: counts[each] or 1 for each in linked_ids})
        for half in _split_entry(key, puts) if reply.needs_split else ():
            await self._send_put(write, cleanup, shard, *half, timeout_s)
        return reply.first_revision
