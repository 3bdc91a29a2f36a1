import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from tenbridge.node.documents.shared_jobs import SharedJobs
from tests.support.async_waiting import wait_until


@pytest.mark.parametrize("is_finished", [False, True])
def test_retry_uses_a_started_job_and_a_queued_job_is_dropped(is_finished):
    started_keys, is_released = [], threading.Event()

    def compute_result(key):
        started_keys.append(key)
        is_released.wait(60)
        return key.upper()

    async def cancel_and_retry(executor):
        jobs = SharedJobs(executor)
        calls = asyncio.gather(*(jobs.run_job(key, partial(compute_result, key)) for key in "ab"))
        await wait_until(lambda: started_keys)
        calls.cancel()
        await asyncio.gather(calls, return_exceptions=True)
        asyncio.get_running_loop().call_soon(is_released.set)
        if is_finished:
            await jobs.run_job("barrier", str)
        return await jobs.run_job("a", partial(compute_result, "a"))

    with ThreadPoolExecutor(1) as executor:
        assert asyncio.run(cancel_and_retry(executor)) == "A"
    assert started_keys == ["a"]
