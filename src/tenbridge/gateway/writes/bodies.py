"""Write requests: a bound on the bytes that the gateway holds, and their idempotency keys."""

import asyncio
import hashlib
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Protocol
from urllib.parse import unquote

import msgspec
from aiohttp import web

from tenbridge.errors import OverloadedError
from tenbridge.gateway.parsing import decode_path_id
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.protocol.api import DOCUMENT_PATH_PREFIX, WATCHES_PATH, CancellationRequest, WriteKind
from tenbridge.protocol.chunk_ids import UNMARKED_CHUNKS_HEADER
from tenbridge.protocol.write_keys import KEY_BYTES, WriteOrigin, derive_key
from tenbridge.web.authorization import confirm_authorization
from tenbridge.web.bodies import read_body
from tenbridge.web.half_close import wait_if_half_closed
from tenbridge.web.routes import get_token

# Small writes have their own budget, so that a delete never queues behind bulk loads.
MAX_SMALL_BODY_BYTES = 1024 * 1024
SMALL_BUDGET_BYTES = 64 * 1024 * 1024
LARGE_BUDGET_BYTES = 4 * MAX_BODY_BYTES
REQUEST_OVERHEAD_BYTES = 8 * 1024
MAX_WAITING_REQUESTS = 256
MAX_WAIT_S = 10.0
_USER_DIGEST_BYTES = 8


class Budget(Protocol):
    async def acquire_bytes(self, size: int) -> None: ...

    def release_bytes(self, size: int) -> None: ...


class ByteBudget:
    def __init__(self, capacity_bytes: int) -> None:
        self.available_bytes = capacity_bytes
        self._capacity_bytes = capacity_bytes
        self._waiting_count = 0
        self._released = asyncio.Event()

    async def acquire_bytes(self, size: int) -> None:
        """Wait for room, which is the client's backpressure, or raise OverloadedError."""
        refusal = f"write requests in progress hold the limit of {self._capacity_bytes} bytes"
        if size > self.available_bytes:
            if self._waiting_count >= MAX_WAITING_REQUESTS:
                raise OverloadedError(refusal)
            self._waiting_count += 1
            try:
                async with asyncio.timeout(MAX_WAIT_S):
                    while size > self.available_bytes:
                        await self._released.wait()
            except TimeoutError as error:
                raise OverloadedError(refusal) from error
            finally:
                self._waiting_count -= 1
        self.available_bytes -= size

    def release_bytes(self, size: int) -> None:
        self.available_bytes += size
        self._released.set()
        self._released.clear()


@dataclass(frozen=True, slots=True)
class WriteRequest:
    """`digest` covers the client's Idempotency-Key (or a random one), the method, the path and the body."""

    body: bytes
    digest: bytes
    user: str = ""
    keeps_unmarked_chunks: bool = False

    def derive_key(self, shard: int, chunk_number: int) -> bytes:
        return derive_key(self.digest, shard, chunk_number)

    def derive_watch_id(self) -> str:
        return hashlib.blake2b(self.digest + self.user.encode(), digest_size=16).hexdigest()

    def create_origin(self, shard_count: int) -> WriteOrigin:
        user_digest = hashlib.blake2b(
            self.user.encode(errors="surrogatepass"), digest_size=_USER_DIGEST_BYTES
        )
        return WriteOrigin(self.digest, user_digest.digest(), shard_count)


def hash_request(client_key: bytes, method: str, path: str, body_sha256: bytes) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode((client_key, method, path, body_sha256))).digest()


def normalize_document_path(raw_path: str) -> str:
    """Two spellings of one id must lead to the same idempotency key."""
    return DOCUMENT_PATH_PREFIX + decode_path_id(raw_path.split("/", 3)[3])


def list_cancelled_writes(
    cancellation: CancellationRequest, kind: WriteKind, user: str
) -> list[WriteRequest]:
    """Return each request that `cancellation` may name, without its body.

    HTTP strips a header's value, and leaves its encoding to the client: UTF-8 or ISO 8859-1.
    """
    key, path = cancellation.idempotency_key.strip(" \t"), cancellation.path
    client_keys = {key.encode()}
    with suppress(UnicodeEncodeError):
        client_keys.add(key.encode("latin-1"))
    if path.startswith(DOCUMENT_PATH_PREFIX):
        path = normalize_document_path(path)
    else:
        path = WATCHES_PATH if kind.subject == "watches" else unquote(path)
    body_sha256 = bytes.fromhex(cancellation.body_sha256)
    return [
        WriteRequest(b"", hash_request(client_key, method, path, body_sha256), user)
        for client_key in client_keys
        for method in kind.methods
    ]


class WriteAdmission:
    def __init__(self, large_budget: Budget | None = None) -> None:
        self._small_budget = ByteBudget(SMALL_BUDGET_BYTES)
        self._large_budget = large_budget or ByteBudget(LARGE_BUDGET_BYTES)

    @asynccontextmanager
    async def read_request(
        self, request: web.Request, path: str, max_bytes: int = MAX_BODY_BYTES
    ) -> AsyncIterator[WriteRequest]:
        """Read the body, whose bytes count against a budget until the block ends."""
        large_bytes = small_bytes = 0

        async def reserve_large_body(byte_count: int) -> None:
            # Bodies that reserved their bytes in several steps could deadlock.
            nonlocal large_bytes
            if byte_count > MAX_SMALL_BODY_BYTES and not large_bytes:
                is_final = request.content_length is not None and "Content-Encoding" not in request.headers
                size = byte_count if is_final else max_bytes
                await self._large_budget.acquire_bytes(size)
                large_bytes = size

        try:
            body = await read_body(request, max_bytes, reserve_large_body)
            if large_bytes:
                self._large_budget.release_bytes(large_bytes - len(body))
                large_bytes = len(body)
                body_hash = await asyncio.to_thread(hashlib.sha256, body)
            else:
                await self._small_budget.acquire_bytes(len(body) + REQUEST_OVERHEAD_BYTES)
                small_bytes = len(body) + REQUEST_OVERHEAD_BYTES
                body_hash = hashlib.sha256(body)
            # A client that has abandoned this write may already have sent newer ones to another gateway.
            await wait_if_half_closed(request)
            await confirm_authorization(request)
            client_key = request.headers.get("Idempotency-Key", "").encode(errors="surrogateescape")
            client_key = client_key or secrets.token_bytes(KEY_BYTES)
            digest = hash_request(client_key, request.method, path, body_hash.digest())
            keeps_chunks = request.headers.get(UNMARKED_CHUNKS_HEADER) == "keep"
            yield WriteRequest(body, digest, get_token(request).name, keeps_chunks)
        finally:
            self._large_budget.release_bytes(large_bytes)
            self._small_budget.release_bytes(small_bytes)
