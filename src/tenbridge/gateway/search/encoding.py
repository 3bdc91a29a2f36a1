"""Encodes the queries of a batch: in the event loop if that is quick, and otherwise in a thread."""

import asyncio
from collections.abc import Generator

from tenbridge.clock import read_clock
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalQuery
from tenbridge.encoder.process import CONCURRENT_CALL_COUNT
from tenbridge.errors import DeadlineExceededError, OverloadedError
from tenbridge.executor import Job, ScanExecutor
from tenbridge.gateway.search.queries import MAX_BATCHED_QUERY_CHARACTERS

MAX_INLINE_ENCODE_CHARACTERS = 32 * 1024
# The share of its timeout that a batch may wait for a thread. The rest is for the encoder and the sites.
MAX_ENCODER_WAIT_FRACTION = 0.7
# A batch is refused at once if an earlier one of its user has waited for this share of that timeout.
MAX_BACKLOG_FRACTION = 0.1
_REFUSAL = "too many queries wait for this gateway's encoder"

# The vectors and, unless the search or the version ranks densely, each query's scored terms.
EncodedQueries = tuple[bytes, list[LexicalQuery]]


class QueryEncoding:
    """Long queries are encoded one at a time, so that they cannot occupy all threads of a transformer."""

    def __init__(self) -> None:
        self._executor = ScanExecutor(CONCURRENT_CALL_COUNT, allows_late_start=False)
        self._long_query_executor = ScanExecutor(1, allows_late_start=False)

    async def encode_batch(
        self, encoder: Encoder, texts: list[str], is_hybrid: bool, user: str, deadline: float
    ) -> tuple[EncodedQueries, float]:
        """Also return the time spent waiting for a thread. Users take turns.

        Raises OverloadedError after a long wait, and DeadlineExceededError at `deadline`.
        """
        if encoder.is_fast and sum(map(len, texts)) <= MAX_INLINE_ENCODE_CHARACTERS:
            return _encode_queries(encoder, texts, is_hybrid), 0.0
        is_long = max(map(len, texts)) > MAX_BATCHED_QUERY_CHARACTERS
        executor, now = self._long_query_executor if is_long else self._executor, read_clock()
        if executor.measure_longest_wait(user, now) > MAX_BACKLOG_FRACTION * (deadline - now):
            raise OverloadedError(_REFUSAL)

        def run_encoder() -> Generator[None, None, EncodedQueries]:
            yield from ()
            return _encode_queries(encoder, texts, is_hybrid)

        results: asyncio.Queue[tuple[EncodedQueries | Exception, float]] = asyncio.Queue()
        job = Job(
            run_encoder(),
            user,
            deadline,
            lambda result, delay_s: results.put_nowait((result, delay_s)),
            MAX_ENCODER_WAIT_FRACTION,
        )
        executor.submit_job(job)
        try:
            async with asyncio.timeout(deadline - read_clock()):
                result, queue_delay_s = await results.get()
            if isinstance(result, Exception):
                raise result
        except (TimeoutError, DeadlineExceededError):
            raise DeadlineExceededError("timeout_ms elapsed before the query was encoded") from None
        except OverloadedError:
            raise OverloadedError(_REFUSAL) from None
        finally:
            job.cancel()
        return result, queue_delay_s


def _encode_queries(encoder: Encoder, texts: list[str], is_hybrid: bool) -> EncodedQueries:
    vectors = encoder.encode_queries(texts).tobytes()
    if not is_hybrid or encoder.lexical is None or not encoder.lexical.weight:
        return vectors, []
    return vectors, list(map(encoder.lexical.parse_query, texts))
