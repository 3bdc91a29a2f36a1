"""Writes to the site's shards: single documents, NDJSON bodies and deletions."""

import asyncio
import codecs
import io
from collections.abc import Awaitable, Callable, Iterable

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import (
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from tenbridge.gateway.parsing import (
    SLICE_BYTES,
    SLICE_LINES,
    find_line_id,
    parse_document_line,
    parse_pair_line,
)
from tenbridge.gateway.writes.bodies import WriteRequest, hash_request
from tenbridge.gateway.writes.own_cases import check_own_cases
from tenbridge.gateway.writes.pipeline import Chunk, ItemT, WritePipeline
from tenbridge.limits import MAX_ENTRY_BYTES, MAX_ENTRY_DOCUMENTS, MAX_ENTRY_ITEMS, MAX_ID_BYTES
from tenbridge.protocol.api import BulkResponse, CancellationRequest, LineError
from tenbridge.protocol.documents import (
    ADD_TRAINING_PAIRS,
    DELETE_CASES,
    DELETE_DOCUMENTS,
    PUT_DOCUMENTS,
    AddPairsRequest,
    DeleteCasesRequest,
    DeleteRequest,
    Document,
    PutReply,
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
CASE_CHUNK_NUMBER, MOVED_CHUNK_NUMBER = -1, -2


class DocumentWriter:
    """Every method is cancelled when its client disconnects, which drops the entries not sent yet."""

    def __init__(self, site: SiteClient, lease_duration_s: float) -> None:
        self._site = site
        self._shard_count = site.entry.shard_count
        # A delete or a private put is acknowledged only after the lease of a silent replica has expired.
        self._barrier_timeout_s = 2 * lease_duration_s
        self._delete_timeout_s = WRITE_TIMEOUT_S + self._barrier_timeout_s

    async def put_document(self, write: WriteRequest, document: Document) -> int:
        """Return the revision."""
        shard = compute_shard(document.id, self._shard_count)
        request = PutRequest(shard, write.derive_key(shard, 0), [document])
        return (await self._send_put(request, WRITE_TIMEOUT_S)).first_revision

    async def put_documents(self, write: WriteRequest) -> BulkResponse:
        async def send_chunk(chunk: Chunk[tuple[Document, bool | int | None]]) -> list[LineError]:
            documents = [document for document, _ in chunk.items]
            if_exists = {document.id: exists for document, exists in chunk.items if exists is not None}
            request = PutRequest(
                chunk.shard, write.derive_key(chunk.shard, chunk.number), documents, if_exists
            )
            await self._send_put(request, BULK_WRITE_TIMEOUT_S)
            return []

        return await self._load_lines(write.body, parse_document_line, send_chunk, MAX_ENTRY_DOCUMENTS)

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
        async def send_chunk(chunk: Chunk[str]) -> None:
            request = DeleteRequest(chunk.shard, write.derive_key(chunk.shard, chunk.number), chunk.items)
            await self._call_leader(chunk.shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)

        await self._send_ids(ids, send_chunk)

    async def check_case_deletion(self, case_ids: list[str], listed_ids: Iterable[str]) -> None:
        """Raise ConflictError if a row without a case shares one of `case_ids`, and is not in `listed_ids`.

        This precedes the deletion of any id, which could leave that row alone in the case.
        """
        possible_row_ids = set(case_ids)

        async def exclude_ids(chunk: Chunk[str]) -> None:
            possible_row_ids.difference_update(chunk.items)

        await self._send_ids(listed_ids, exclude_ids)
        await check_own_cases(self._call_leader, self._shard_count, possible_row_ids)

    async def delete_cases(
        self, write: WriteRequest, case_ids: list[str], except_ids: Iterable[str], *, dry_run: bool
    ) -> int:
        """Return the number of documents. Those of one case are spread over all shards."""
        requests = [
            DeleteCasesRequest(shard, write.derive_key(shard, CASE_CHUNK_NUMBER), case_ids, [], dry_run)
            for shard in range(self._shard_count)
        ]

        async def add_slice(chunk: Chunk[str]) -> None:
            requests[chunk.shard].except_id_slices.append(msgspec.msgpack.encode(chunk.items))

        await self._send_ids(except_ids, add_slice)
        if dry_run:
            return await self._send_case_deletions(requests)
        document_count = await self._send_case_deletions(requests)
        second_requests = [
            replace(each, key=write.derive_key(each.shard, MOVED_CHUNK_NUMBER), moved_chunks_only=True)
            for each in requests
        ]
        return document_count + await self._send_case_deletions(second_requests)

    async def _send_case_deletions(self, requests: list[DeleteCasesRequest]) -> int:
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
        # A chunk that is full by size exceeds MAX_ENTRY_BYTES together with the next one, and an item's
        # size is under 6 times its line's: it includes the metadata, in which 1e15 is written out.
        chunk_count = (
            1 + cancellation.item_count // MAX_ENTRY_ITEMS + 12 * cancellation.body_bytes // MAX_ENTRY_BYTES
        )
        slots = asyncio.Semaphore(MAX_DELETE_CHUNKS_IN_FLIGHT * self._shard_count)

        async def cancel_chunk(shard: int, number: int) -> None:
            request = DeleteRequest(shard, write.derive_key(shard, number), [])
            async with slots:
                await self._call_leader(shard, DELETE_DOCUMENTS, request, self._delete_timeout_s)

        numbers = [CASE_CHUNK_NUMBER, MOVED_CHUNK_NUMBER, *range(chunk_count)]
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
            self._shard_count, save_chunk, MAX_CHUNKS_IN_FLIGHT, max_chunk_items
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

    async def _send_put(self, request: PutRequest, timeout_s: float) -> PutReply:
        if any(document.private for document in request.documents):
            timeout_s += self._barrier_timeout_s
        return await self._call_leader(request.shard, PUT_DOCUMENTS, request, timeout_s)

    async def _call_leader(
        self,
        shard: int,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        timeout_s: float = BULK_WRITE_TIMEOUT_S,
    ) -> ReplyT:
        """Wait out a shard's overload. It never becomes a 429, which would claim that nothing was written."""
        deadline = read_clock() + timeout_s
        while (remaining_s := deadline - read_clock()) > 0:
            try:
                return await self._site.call_leader(shard, method, request, remaining_s)
            except OverloadedError:
                await asyncio.sleep(OVERLOAD_RETRY_DELAY_S)
        raise UnavailableError(f"shard={shard} was overloaded for timeout_s={timeout_s:g}")
