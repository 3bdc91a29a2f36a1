"""Encodes the queries of a batch: in the event loop if that is quick, and otherwise in a thread."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalQuery
from tenbridge.errors import DeadlineExceededError
from tenbridge.gateway.search.queries import MAX_BATCHED_QUERY_CHARACTERS

MAX_INLINE_ENCODE_CHARACTERS = 32 * 1024

# The vectors and, unless the search or the version ranks densely, each query's scored terms.
EncodedQueries = tuple[bytes, list[LexicalQuery]]


class QueryEncoding:
    """Long queries are encoded one at a time, so that they cannot occupy all threads of a transformer."""

    def __init__(self) -> None:
        self._long_query_lock = asyncio.Lock()

    async def encode_batch(
        self, encoder: Encoder, texts: list[str], is_hybrid: bool, deadline: float
    ) -> EncodedQueries:
        if encoder.is_fast and sum(map(len, texts)) <= MAX_INLINE_ENCODE_CHARACTERS:
            return _encode_queries(encoder, texts, is_hybrid)
        if max(map(len, texts)) <= MAX_BATCHED_QUERY_CHARACTERS:
            return await asyncio.to_thread(_encode_queries, encoder, texts, is_hybrid)
        try:
            await asyncio.wait_for(self._long_query_lock.acquire(), deadline - read_clock())
        except TimeoutError:
            raise DeadlineExceededError("timeout_ms elapsed while other long queries were encoded") from None
        try:
            return await asyncio.to_thread(_encode_queries, encoder, texts, is_hybrid)
        finally:
            self._long_query_lock.release()


def _encode_queries(encoder: Encoder, texts: list[str], is_hybrid: bool) -> EncodedQueries:
    vectors = encoder.encode_queries(texts).tobytes()
    if not is_hybrid or encoder.lexical is None or not encoder.lexical.weight:
        return vectors, []
    return vectors, list(map(encoder.lexical.parse_query, texts))
