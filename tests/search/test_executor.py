import asyncio
import threading
import time
from itertools import islice

from tenbridge import executor
from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError, OverloadedError
from tenbridge.executor import Job, ScanExecutor
from tests.support.async_waiting import wait_until


def submit_steps(scan_executor, steps, site="site-00", timeout_s=600, user=b""):
    future = asyncio.get_running_loop().create_future()
    job = Job(steps, site, read_clock() + timeout_s, lambda result, _: future.set_result(result), user=user)
    scan_executor.submit_job(job)
    return job, future


def run_forever(started=None, closed=None):
    try:
        while True:
            if started:
                started.set()
            time.sleep(0.001)
            yield
    finally:
        if closed:
            closed.set()


def call_function(function):
    yield from ()
    return function()


def test_short_job_overtakes_long_ones_of_the_same_site():
    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        long_jobs = [submit_steps(scan_executor, run_forever())[0] for _ in range(20)]
        assert await submit_steps(scan_executor, call_function(lambda: 7))[1] == 7
        for job in long_jobs:
            job.cancel()

    asyncio.run(submit_jobs())


def test_cheap_job_waits_only_for_the_probes_of_its_users_long_ones(monkeypatch):
    """Time is simulated, and a long job takes a second."""
    clock = [0.0]
    monkeypatch.setattr(executor, "read_clock", lambda: clock[0])

    def run_steps(step_count):
        for _ in range(step_count):
            clock[0] += 0.001
            yield
        return clock[0]

    async def submit_jobs():
        scan_executor, futures = ScanExecutor(0), []
        for step_counts in ([1_000], [1_000] * 20 + [1]):
            start_time = clock[0]
            futures = [submit_steps(scan_executor, run_steps(each), timeout_s=1e9)[1] for each in step_counts]
            while scan_executor._run_next_job(threading.Lock()) or scan_executor._idle_locks.clear():
                pass
        assert await futures[-1] - start_time < executor.MAX_TURN_S + 30 * executor.PROBE_TURN_S

    asyncio.run(submit_jobs())


def test_each_site_has_its_own_queue_limit(monkeypatch):
    monkeypatch.setattr(executor, "MAX_QUEUED_JOBS_PER_SITE", 3)

    async def submit_jobs():
        scan_executor, release, order = ScanExecutor(1), threading.Event(), []
        submit_steps(scan_executor, call_function(release.wait))
        futures = [
            submit_steps(scan_executor, call_function(lambda site=site: order.append(site)), site)[1]
            for site in "aaaabb"
        ]
        release.set()
        results = await asyncio.gather(*futures)
        assert sorted(order) == list("aaabb") and isinstance(results[3], OverloadedError)

    asyncio.run(submit_jobs())


def test_running_job_stops_when_it_is_cancelled():
    async def cancel_job():
        started, closed = threading.Event(), threading.Event()
        job, future = submit_steps(ScanExecutor(1), run_forever(started, closed))
        assert await asyncio.to_thread(started.wait, 60)
        job.cancel()
        del job
        assert await asyncio.to_thread(closed.wait, 60) and not future.done()

    asyncio.run(cancel_job())


def test_job_stops_at_its_deadline_and_one_that_waited_too_long_is_refused():
    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        assert isinstance(
            await submit_steps(scan_executor, run_forever(), timeout_s=2)[1], DeadlineExceededError
        )
        submit_steps(scan_executor, call_function(lambda: time.sleep(0.5)))
        assert isinstance(await submit_steps(scan_executor, run_forever(), timeout_s=0.1)[1], OverloadedError)

    asyncio.run(submit_jobs())


def test_unexpected_exception_fails_only_its_job():
    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        futures = [submit_steps(scan_executor, call_function(lambda n=n: 1 / n))[1] for n in (0, 1)]
        error, result = await asyncio.gather(*futures)
        assert isinstance(error, ZeroDivisionError) and result == 1

    asyncio.run(submit_jobs())


def test_overdue_jobs_of_one_users_batch_refuse_no_other_user():
    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        batch_jobs = [submit_steps(scan_executor, run_forever(), user=b"ana")[0] for _ in range(4)]
        await wait_until(lambda: all(job.service_s > 8 * executor.TIME_SLICE_S for job in batch_jobs))
        for job in batch_jobs:
            job.submit_time -= 3_600
        while batch_jobs:
            assert await submit_steps(scan_executor, islice(run_forever(), 20), user=b"bo")[1] is None
            batch_jobs.pop().cancel()

    asyncio.run(submit_jobs())


def test_panic_fails_its_job_and_keeps_the_thread():
    class PanicException(BaseException):
        pass

    def raise_panic():
        raise PanicException

    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        async with asyncio.timeout(30):
            error = await submit_steps(scan_executor, call_function(raise_panic))[1]
            assert isinstance(error, Exception) and isinstance(error.__cause__, PanicException)
            assert await submit_steps(scan_executor, call_function(lambda: 7))[1] == 7

    asyncio.run(submit_jobs())


def test_jobs_run_after_a_thread_could_not_be_started(monkeypatch):
    def refuse_start(thread):
        raise RuntimeError("can't start new thread")

    async def submit_jobs():
        scan_executor = ScanExecutor(1)
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", refuse_start)
            futures = [submit_steps(scan_executor, call_function(lambda: 7))[1] for _ in range(2)]
        assert await asyncio.wait_for(asyncio.gather(*futures), 60) == [7, 7]

    asyncio.run(submit_jobs())
