"""Writes to the site's shards: single documents, NDJSON bodies and deletions."""

import asyncio
import codecs
import hashlib
import io
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import (
    ConflictError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from tenbridge.gateway.parsing import (
    SLICE_BYTES,
    SLICE_LINES,
    RecordPut,
    find_line_id,
    parse_document_line,
    parse_pair_line,
)
from tenbridge.gateway.writes.bodies import WriteRequest, hash_request
from tenbridge.gateway.writes.legacy_chunks import LegacyChunkCleanup, find_marked_chunk_ids
from tenbridge.gateway.writes.pipeline import Chunk, ItemT, WritePipeline
from tenbridge.limits import (
    MAX_ENTRY_BYTES,
    MAX_ENTRY_DOCUMENTS,
    MAX_ENTRY_ITEMS,
    MAX_ID_BYTES,
    MAX_LOOKUP_IDS,
)
from tenbridge.protocol.api import BulkResponse, CancellationRequest, LineError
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
from tenbridge.protocol.method import Method, ReplyT, RequestT
from tenbridge.transport.network import SiteClient

WRITE_TIMEOUT_S = 10.0
BULK_WRITE_TIMEOUT_S = 30.0
OVERLOAD_RETRY_DELAY_S = 0.05
MAX_CHUNKS_IN_FLIGHT = 4
# A delete waits for a whole lease while a replica is down, so many must wait together.
MAX_DELETE_CHUNKS_IN_FLIGHT = 64
MAX_LINE_ERRORS = 100_000
# No chunk of ids in the same request has these numbers, so their idempotency keys differ.
CASE_CHUNK_NUMBER, CANCELLATION_NUMBER = -1, -2


def _merge_records(puts: Iterable[RecordPut]) -> list[RecordPut]:
    """Return each id's last record. Without a flag or condition, it keeps that of the previous one."""
    records: dict[str, RecordPut] = {}
    for put in puts:
        if previous := records.pop(put.chunks[0].id, None):
            chunks, condition = put
            if chunks[0].private is None:
                chunks = [replace(each, private=previous.chunks[0].private) for each in chunks]
            put = RecordPut(chunks, previous.condition if condition is None else condition)
        records[put.chunks[0].id] = put
    return list(records.values())


def _split_entry(key: bytes, items: list[ItemT]) -> list[tuple[bytes, list[ItemT]]]:
    """Return the idempotency key and the items of each half."""
    halves = (items[: len(items) // 2], items[len(items) // 2 :])
    return [
        (hashlib.sha256(key + b"%d" % index).digest()[: len(key)], half) for index, half in enumerate(halves)
    ]


class DocumentWriter:
    """Every method is cancelled when its client disconnects, which drops the entries not sent yet."""

    def __init__(self, site: SiteClient, lease_duration_s: float) -> None:
        self._site = site
        self._shard_count = site.entry.shard_count
        # A delete or a private put is acknowledged only after the lease of a silent replica has expired.
        self._barrier_timeout_s = 2 * lease_duration_s
        self._delete_timeout_s = WRITE_TIMEOUT_S + self._barrier_timeout_s

    async def put_record(self, write: WriteRequest, put: RecordPut) -> int:
        """Return the revision of the first chunk."""
        cleanup = self._create_cleanup(write)
        shard = compute_shard(put.chunks[0].id, self._shard_count)
        # The node paces a record of several chunks like a bulk put.
        timeout_s = BULK_WRITE_TIMEOUT_S if len(put.chunks) > 1 else WRITE_TIMEOUT_S
        revision = await self._send_put(write, cleanup, shard, write.derive_key(shard, 0), [put], timeout_s)
        await cleanup.delete_chunks()
        return revision

    async def put_documents(self, write: WriteRequest) -> BulkResponse:
        cleanup = self._create_cleanup(write)

        async def send_chunk(chunk: Chunk[RecordPut]) -> list[LineError]:
            key, puts = write.derive_key(chunk.shard, chunk.number), _merge_records(chunk.items)
            await self._send_put(write, cleanup, chunk.shard, key, puts, BULK_WRITE_TIMEOUT_S)
            return []

        try:
            response = await self._load_lines(
                write.body, parse_document_line, send_chunk, MAX_ENTRY_DOCUMENTS, lambda put: len(put.chunks)
            )
        except ConflictError:
            # Other lines may be saved, and no retry follows a 409.
            await cleanup.delete_chunks()
            raise
        await cleanup.delete_chunks()
        return response

    async def add_training_pairs(self, write: WriteRequest) -> BulkResponse:
        async def send_chunk(chunk: Chunk[TrainingPair]) -> list[LineError]:
            request = AddPairsRequest(chunk.shard, write.derive_key(chunk.shard, chunk.number), chunk.items)
            reply = await self._call_leader(chunk.shard, ADD_TRAINING_PAIRS, request, BULK_WRITE_TIMEOUT_S)
            detail = "document_id names no document of this site"
            return [
                LineError(chunk.positions[index], chunk.ids[index], NotFoundError.code, detail)
                for index in reply.unknown_indexes
            ]

        return await self._load_lines(write.body, parse_pair_line, send_chunk, MAX_ENTRY_ITEMS)

    async def delete_documents(self, write: WriteRequest, ids: Iterable[str]) -> None:
        cleanup = self._create_cleanup(write)

        async def send_entry(shard: int, key: bytes, entry_ids: list[str]) -> None:
            request = DeleteRequest(shard, key, entry_ids, write.derive_key(shard, CANCELLATION_NUMBER))
            reply = await self._call_leader(shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)
            cleanup.add_records({entry_ids[index]: 1 for index in reply.linked_indexes})
            for half in _split_entry(key, list(dict.fromkeys(entry_ids))) if reply.needs_split else ():
                await send_entry(shard, *half)

        async def send_chunk(chunk: Chunk[str]) -> None:
            await send_entry(chunk.shard, write.derive_key(chunk.shard, chunk.number), chunk.items)

        await self._send_ids(ids, send_chunk)
        await cleanup.delete_chunks()

    async def delete_cases(
        self, write: WriteRequest, case_ids: list[str], except_ids: Iterable[str], *, dry_run: bool
    ) -> int:
        """Return the number of documents. Those of one case are spread over all shards."""
        requests = [
            DeleteCasesRequest(shard, write.derive_key(shard, CASE_CHUNK_NUMBER), case_ids, [], dry_run)
            for shard in range(self._shard_count)
        ]
        call_leader = partial(self._call_leader, timeout_s=BULK_WRITE_TIMEOUT_S)

        async def add_slice(chunk: Chunk[str]) -> None:
            requests[chunk.shard].except_id_slices.append(msgspec.msgpack.encode(chunk.items))

        # The legacy chunks of an excepted record are in other shards, which do not receive its id.
        remaining_ids = iter(except_ids)
        while ids := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
            await self._send_ids(ids, add_slice)
            await self._send_ids(await find_marked_chunk_ids(call_leader, self._shard_count, ids), add_slice)
        timeout_s = BULK_WRITE_TIMEOUT_S + self._delete_timeout_s
        calls = (self._call_leader(request.shard, DELETE_CASES, request, timeout_s) for request in requests)
        document_count = 0
        for result in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result
            document_count += result
        return document_count

    async def cancel_write(self, cancellation: CancellationRequest) -> None:
        """Commit an empty deletion under every key that the write may have. A shard applies each key once."""
        client_key, body_sha256 = (
            cancellation.idempotency_key.encode(),
            bytes.fromhex(cancellation.body_sha256),
        )
        write = WriteRequest(b"", hash_request(client_key, "POST", cancellation.path, body_sha256))
        # Entries of records check the cancellation's key. Of pairs, a chunk that is full by size exceeds
        # MAX_ENTRY_BYTES together with the next one.
        chunk_count = (
            1 + cancellation.item_count // MAX_ENTRY_ITEMS + 2 * cancellation.body_bytes // MAX_ENTRY_BYTES
        )
        slots = asyncio.Semaphore(MAX_DELETE_CHUNKS_IN_FLIGHT * self._shard_count)

        async def cancel_chunk(shard: int, number: int) -> None:
            request = DeleteRequest(shard, write.derive_key(shard, number), [])
            async with slots:
                await self._call_leader(shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)

        numbers = [CASE_CHUNK_NUMBER, CANCELLATION_NUMBER, *range(chunk_count)]
        await asyncio.gather(
            *(cancel_chunk(shard, number) for number in numbers for shard in range(self._shard_count))
        )

    async def _send_ids(
        self, ids: Iterable[str], send_chunk: Callable[[Chunk[str]], Awaitable[None]]
    ) -> None:
        async with WritePipeline(self._shard_count, send_chunk, MAX_DELETE_CHUNKS_IN_FLIGHT) as pipeline:
            for position, document_id in enumerate(ids, 1):
                pipeline.add_item(position, document_id, document_id, MAX_ID_BYTES)
                if position % SLICE_LINES == 0:
                    await pipeline.send_full_chunks()

    async def _load_lines(
        self,
        body: bytes,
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

        lines = io.BytesIO(body)
        lines.seek(len(codecs.BOM_UTF8) if body.startswith(codecs.BOM_UTF8) else 0)
        slice_bytes = 0
        async with WritePipeline(
            self._shard_count, save_chunk, MAX_CHUNKS_IN_FLIGHT, max_chunk_items, get_weight
        ) as pipeline:
            for line_number, line in enumerate(lines, 1):
                try:
                    if not line.isspace():
                        pipeline.add_item(line_number, *parse_line(line))
                except InvalidRequestError as error:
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

    def _create_cleanup(self, write: WriteRequest) -> LegacyChunkCleanup:
        call_leader = partial(self._call_leader, timeout_s=self._delete_timeout_s)
        return LegacyChunkCleanup(call_leader, self._shard_count, write)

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
        request = PutRequest(shard, key, documents, if_exists, write.derive_key(shard, CANCELLATION_NUMBER))
        barrier_timeout_s = self._barrier_timeout_s if any(each.private for each in documents) else 0
        await cleanup.link_chunks(documents)
        reply = await self._call_leader(shard, PUT_DOCUMENTS, request, timeout_s + barrier_timeout_s)
        if reply.linked_indexes:
            # Only a line with `text` can announce legacy chunks.
            counts = {chunks[0].id: len(chunks) == 1 and chunks[0].chunk_count for chunks, _ in puts}
            linked_ids = (documents[index].id for index in reply.linked_indexes)
            cleanup.add_records({each: counts[each] or 1 for each in linked_ids})
        for half in _split_entry(key, puts) if reply.needs_split else ():
            await self._send_put(write, cleanup, shard, *half, timeout_s)
        return reply.first_revision

    async def _call_leader(
        self, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT:
        """Wait out a shard's overload. It never becomes a 429, which would claim that nothing was written."""
        deadline = read_clock() + timeout_s
        while (remaining_s := deadline - read_clock()) > 0:
            try:
                return await self._site.call_leader(shard, method, request, remaining_s)
            except OverloadedError:
                await asyncio.sleep(OVERLOAD_RETRY_DELAY_S)
        raise UnavailableError(f"shard={shard} was overloaded for timeout_s={timeout_s:g}")
