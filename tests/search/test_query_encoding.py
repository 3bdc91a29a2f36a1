import asyncio
import threading

import numpy as np
import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError
from tenbridge.gateway.search.encoding import QueryEncoding
from tests.support.async_waiting import wait_until

LONG_QUERY = "case file " * 1_000


class BlockingEncoder:
    is_fast = False

    def __init__(self):
        self.long_query_count = 0
        self.resume_event = threading.Event()

    def encode_queries(self, texts):
        if texts == [LONG_QUERY]:
            self.long_query_count += 1
            assert self.resume_event.wait(30)
        return np.array([len(text) for text in texts], np.float32)


def test_long_queries_occupy_one_thread_and_expire_in_its_queue():
    async def run_scenario():
        encoder, encoding = BlockingEncoder(), QueryEncoding()

        async def encode_query(text, timeout_s=60, user="user"):
            (vectors, _), _ = await encoding.encode_batch(
                encoder, [text], False, user, read_clock() + timeout_s
            )
            return np.frombuffer(vectors, np.float32).item()

        long_results = asyncio.gather(*(encode_query(LONG_QUERY) for _ in range(64)))
        await wait_until(lambda: encoder.long_query_count)
        assert await encode_query("short") == 5
        with pytest.raises(DeadlineExceededError, match="before the query was encoded"):
            await encode_query(LONG_QUERY, 0.01, "other")
        assert encoder.long_query_count == 1
        encoder.resume_event.set()
        assert await long_results == [len(LONG_QUERY)] * 64

    asyncio.run(run_scenario())
