"""A process must be able to stop, whatever its periodic tasks do with their cancellation."""

import asyncio

from tenbridge.errors import UnavailableError
from tenbridge.service import TaskSet


def test_close_ends_a_periodic_task_that_turns_its_cancellation_into_an_error():
    async def run_scenario():
        tasks, started = TaskSet(), asyncio.Event()

        async def fail_on_cancellation():
            started.set()
            try:
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                raise UnavailableError("the replica has stopped") from None

        task = tasks.run_periodically(fail_on_cancellation, 0.01, "fail")
        await started.wait()
        await asyncio.wait([asyncio.create_task(tasks.close())], timeout=30)
        assert task.done()

    asyncio.run(run_scenario())
