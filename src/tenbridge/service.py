"""What every server process needs: an event loop, JSON logs, signals and background tasks."""

import asyncio
import gc
import logging
import resource
import signal
import sys
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from tenbridge.errors import ConfigurationError, TenbridgeError
from tenbridge.logs import configure_logging, log_event_loop_error
from tenbridge.resolver import ResolvingLoop
from tenbridge.thread_watchdog import start_thread_watchdog

logger = logging.getLogger(__name__)

T = TypeVar("T")

STARTUP_DURATION_S = 3.0
GIL_SWITCH_INTERVAL_S = 0.0005
TIMER_GRID_S = 0.25
# The interval of a task whose every known cause sets its `wake_event`.
FALLBACK_INTERVAL_S = 5.0


def run_module(run: Callable[[Path], None]) -> None:
    """The entry point of `python -m tenbridge.ROLE CONFIG_FILE`."""
    if len(sys.argv) != 2:
        sys.exit(f"error: expected the path of one configuration file, got arguments={sys.argv[1:]}")
    try:
        run(Path(sys.argv[1]))
    except (TenbridgeError, OSError) as error:
        sys.exit(f"error: {error}")


async def _freeze_startup_objects() -> None:
    await asyncio.sleep(STARTUP_DURATION_S)
    # The first full collection would otherwise come under load, and visit the state of every connection.
    gc.collect()
    gc.freeze()


def run_service(name: str, serve: Callable[[asyncio.Event], Awaitable[None]]) -> None:
    """Run `serve` until it returns. SIGTERM and SIGINT set the event that it receives."""

    async def run_until_stopped() -> None:
        asyncio.get_running_loop().set_exception_handler(log_event_loop_error)
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
        freeze_task = asyncio.create_task(_freeze_startup_objects())
        try:
            await serve(stop_requested)
        finally:
            freeze_task.cancel()

    configure_logging(name)
    # A reload requested before its handler is installed must not end the process.
    signal.signal(signal.SIGHUP, lambda *_: logger.warning("ignored SIGHUP: the process is still starting"))
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    # The event loop waits this long for the GIL after each system call, while another thread runs Python.
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    start_thread_watchdog()
    # A full collection over the imported modules would pause the event loop for tens of milliseconds.
    gc.freeze()
    try:
        uvloop.run(run_until_stopped(), loop_factory=ResolvingLoop)
    except ConfigurationError as error:
        logger.error("%s", error)
        sys.exit(2)


async def call_for_each(function: Callable[[T], Awaitable[object]], items: Iterable[T]) -> None:
    """Await `function` for each item in turn, also after a TenbridgeError. The first is raised at the end."""
    errors = []
    for item in items:
        try:
            await function(item)
        except TenbridgeError as error:
            errors.append(error)
    if errors:
        raise errors[0]


class TaskSet:
    """Background tasks whose failures are logged. Their timers share the wake-ups of `sibling`'s."""

    def __init__(self, sibling: "TaskSet | None" = None) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._is_closed = False
        self._grid_origin: float | None = sibling._grid_origin if sibling else None

    def spawn(self, coroutine: Coroutine[Any, Any, Any], name: str) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine, name=name)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def run_periodically(
        self,
        function: Callable[[], Awaitable[object]],
        interval_s: float | Callable[[], float],
        name: str,
        wake_event: asyncio.Event | None = None,
        retry_s: float | None = None,
    ) -> asyncio.Task[Any]:
        """Call `function` again about `interval_s` after it ends, or as soon as `wake_event` is set.

        After a failure, `retry_s` replaces `interval_s`.
        """
        event = wake_event or asyncio.Event()

        async def run_repeatedly() -> None:
            last_failure = ""
            while True:
                event.clear()
                try:
                    await function()
                    last_failure = ""
                except Exception as error:
                    if repr(error) != last_failure:
                        _log_failure(name, error)
                    last_failure = repr(error)
                # `asyncio.wait_for` drops a cancellation that coincides with the end of what it awaits.
                if self._is_closed:
                    return
                if last_failure and retry_s is not None:
                    delay_s = retry_s
                else:
                    delay_s = interval_s() if callable(interval_s) else interval_s
                timer = asyncio.get_running_loop().call_later(self._align_delay(delay_s), event.set)
                await event.wait()
                timer.cancel()

        return self.spawn(run_repeatedly(), name)

    async def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _align_delay(self, delay_s: float) -> float:
        """Round the end of a delay to this set's timer grid, so that periodic tasks share their wake-ups."""
        if delay_s < TIMER_GRID_S:
            return delay_s
        now = asyncio.get_running_loop().time()
        if self._grid_origin is None:
            self._grid_origin = now
        step_s = TIMER_GRID_S * (4 if delay_s >= 4 * TIMER_GRID_S else min(delay_s // TIMER_GRID_S, 2))
        latest_s = delay_s + step_s / 2
        return latest_s - (now - self._grid_origin + latest_s) % step_s

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            _log_failure(task.get_name(), error)


def _log_failure(task_name: str, error: BaseException) -> None:
    if isinstance(error, TenbridgeError | TimeoutError):
        logger.warning("task=%r failed: %s", task_name, error)
    else:
        logger.error("task=%r failed", task_name, exc_info=error)
