import asyncio
import threading

import pytest

from tenbridge.replication.threads import ThreadPool


def test_calls_run_concurrently_and_report_results_and_errors():
    async def run():
        pool, barrier = ThreadPool(3, "test"), threading.Barrier(3, timeout=30)
        assert sorted(await asyncio.gather(*(pool.submit_call(barrier.wait) for _ in range(3)))) == [0, 1, 2]
        with pytest.raises(ZeroDivisionError):
            await pool.submit_call(divmod, 1, 0)
        await asyncio.to_thread(pool.join_threads)

    asyncio.run(run())


def test_cancelled_call_ends_before_the_threads_do():
    async def run():
        pool, release, results = ThreadPool(1, "test"), threading.Event(), []
        pool.submit_call(release.wait, 30)
        pool.submit_call(results.append, "written").cancel()
        release.set()
        await asyncio.to_thread(pool.join_threads)
        assert results == ["written"]

    asyncio.run(run())


def test_panic_of_a_native_library_reaches_the_caller():
    class PanicError(BaseException):
        """Like the exception that rocksdict raises for a Rust panic."""

    def raise_panic():
        raise PanicError

    async def run():
        pool = ThreadPool(1, "test")
        async with asyncio.timeout(10):
            with pytest.raises(PanicError):
                await pool.submit_call(raise_panic)
            assert await pool.submit_call(abs, -1) == 1
        await asyncio.to_thread(pool.join_threads)

    asyncio.run(run())
