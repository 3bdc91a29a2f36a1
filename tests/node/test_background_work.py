import asyncio
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tenbridge import machine_load
from tenbridge.node import build_deadlines, loop_rate, worker_priority
from tenbridge.service import TaskSet


@pytest.mark.parametrize(
    ("core_count", "foreground_share", "expected"),
    [(32, 0.2, False), (32, 0.4, True), (4, 0.5, False), (4, 0.9, True), (2, 1.0, False)],
)
def test_busy_needs_a_share_of_the_machine_and_three_cores(
    monkeypatch, core_count, foreground_share, expected
):
    ticks = iter([(0, 0), (round(1000 * foreground_share), 1000)])
    monkeypatch.setattr(machine_load, "_read_cpu_ticks", lambda: next(ticks))
    monkeypatch.setattr(machine_load, "SAMPLE_INTERVAL_S", 0)
    monkeypatch.setattr(os, "cpu_count", lambda: core_count)
    assert machine_load.MachineLoad().is_busy() == expected


@pytest.mark.parametrize(
    ("is_busy", "max_wait_s", "expected_peak"), [(True, 60, 2), (True, 0, 6), (False, 60, 6)]
)
def test_job_slots_limit_a_busy_machine_until_the_timeout(monkeypatch, is_busy, max_wait_s, expected_peak):
    monkeypatch.setattr(machine_load, "SLOT_NAME", f"tenbridge-test-{os.getpid()}")
    monkeypatch.setattr(machine_load, "MAX_SLOT_WAIT_S", max_wait_s)
    monkeypatch.setattr(os, "cpu_count", lambda: 2)
    load = machine_load.MachineLoad()
    monkeypatch.setattr(load, "is_busy", lambda: is_busy)
    running, counts = set(), []

    async def run_job(number):
        async with load.hold_job_slot():
            running.add(number)
            counts.append(len(running))
            await asyncio.sleep(0.01)
            running.remove(number)

    async def run_jobs():
        await asyncio.gather(*map(run_job, range(6)))

    asyncio.run(run_jobs())
    assert (len(counts), max(counts)) == (6, expected_peak)


@pytest.mark.skipif(os.geteuid() != 0, reason="leaving the idle scheduling class needs a privilege")
def test_worker_leaves_the_idle_class_when_its_jobs_make_no_progress(monkeypatch):
    monkeypatch.setattr(worker_priority, "SAMPLE_INTERVAL_S", 0.05)
    jobs = []

    async def observe_policies(pid):
        task = asyncio.create_task(worker_priority.WorkerPriority(pid).manage_priority(lambda: bool(jobs)))
        await asyncio.sleep(0.3)
        assert os.sched_getscheduler(pid) == os.SCHED_IDLE
        jobs.append("job")
        async with asyncio.timeout(60):
            while os.sched_getscheduler(pid) == os.SCHED_IDLE:
                await asyncio.sleep(0.01)
        assert os.sched_getscheduler(pid) == os.SCHED_BATCH
        task.cancel()

    with subprocess.Popen(
        [sys.executable, "-c", "import sys; sys.stdin.read()"], stdin=subprocess.PIPE
    ) as worker:
        asyncio.run(observe_policies(worker.pid))


def test_backfill_rate_settles_at_the_share_of_the_loop_that_searches_leave(monkeypatch):
    clock = SimpleNamespace(now=0.0, cpu_s=0.0)
    monkeypatch.setattr(loop_rate, "read_clock", lambda: clock.now)
    monkeypatch.setattr(loop_rate, "time", SimpleNamespace(thread_time=lambda: clock.cpu_s))
    limit = loop_rate.LoopRateLimit()

    def settle_rate(search_utilization):
        for _ in range(40):
            clock.cpu_s += search_utilization + limit.update_rate() * 10e-6
            clock.now += 1
        return limit.update_rate()

    assert settle_rate(0.0) == pytest.approx(20_000, rel=0.01)
    assert settle_rate(0.05) == pytest.approx(15_000, rel=0.01)
    assert settle_rate(0.6) == loop_rate.MIN_RATE


@pytest.mark.parametrize(
    ("start_s", "efficiency", "earliest_end_s"), [(0, 1.0, 104), (40, 1.0, 113), (10, 0.7, 113)]
)
def test_late_or_slow_backfill_ends_by_its_deadline_and_no_sooner(start_s, efficiency, earliest_end_s):
    missing_count, elapsed_s = 100_000, start_s
    while missing_count > 0:
        missing_count -= efficiency * build_deadlines.compute_busy_rate(100_000, missing_count, elapsed_s)
        elapsed_s += 1
    assert earliest_end_s <= elapsed_s <= build_deadlines.BACKFILL_DEADLINE_S + 2


def test_overdue_backfill_is_still_paced():
    assert build_deadlines.compute_busy_rate(105_000, 50_000, 500) == 3_000


def test_larger_first_segment_stops_waiting_for_a_slot_sooner():
    timeouts = [build_deadlines.compute_slot_timeout(count, 110) for count in (100_000, 300_000, 3_000_000)]
    assert timeouts == pytest.approx([30, 10, 0])


def test_job_runs_without_a_slot_after_its_timeout(monkeypatch):
    monkeypatch.setattr(machine_load, "_bind_free_slot", lambda slot: False)
    load = machine_load.MachineLoad()
    monkeypatch.setattr(load, "is_busy", lambda: True)

    async def measure_wait():
        start_time = asyncio.get_running_loop().time()
        async with load.hold_job_slot(0.3):
            return asyncio.get_running_loop().time() - start_time

    assert 0.3 <= asyncio.run(measure_wait()) < machine_load.MAX_SLOT_WAIT_S / 2


def test_repeated_task_uses_the_retry_interval_only_after_a_failure():
    async def count_calls():
        tasks, calls = TaskSet(), []

        async def fail_twice():
            calls.append("call")
            if len(calls) <= 2:
                raise TimeoutError

        tasks.repeat(fail_twice, lambda: 600.0, "test", retry_s=0)
        async with asyncio.timeout(30):
            while len(calls) < 3:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        await tasks.close()
        return len(calls)

    assert asyncio.run(count_calls()) == 3
