"""The threads of a node's disk work.

`run_in_executor` passes each call through two futures, their locks and a semaphore. With cold caches that
cost as much as the rest of a log write (journal/exchange-cost.md).
"""

import asyncio
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any

from tenbridge.replication.runtime import Result

# Receives the call's result, or None and its exception.
Completion = Callable[[Any, BaseException | None], None]
_Call = tuple[asyncio.AbstractEventLoop, Completion, Callable[..., object], tuple[object, ...]]


def _settle_future(future: asyncio.Future[Any], result: object, error: BaseException | None) -> None:
    if future.cancelled():
        return
    if error is None:
        future.set_result(result)
    else:
        future.set_exception(error)


class ThreadPool:
    """Threads start on demand. A call runs to its end even if its future is cancelled."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self._max_thread_count = max_thread_count
        self._name = name
        self._calls: SimpleQueue[_Call | None] = SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._open_count = 0

    def submit_call(self, function: Callable[..., Result], *arguments: object) -> asyncio.Future[Result]:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self.start_call(future.get_loop(), partial(_settle_future, future), function, *arguments)
        return future

    def start_call(
        self,
        loop: asyncio.AbstractEventLoop,
        on_completion: Completion,
        function: Callable[..., object],
        *arguments: object,
    ) -> None:
        """`on_completion` runs in `loop`."""
        if len(self._threads) <= self._open_count < self._max_thread_count:
            thread = threading.Thread(target=self._run_calls, name=self._name, daemon=True)
            thread.start()
            self._threads.append(thread)
        self._open_count += 1
        self._calls.put((loop, on_completion, function, arguments))

    def join_threads(self) -> None:
        """Block until all submitted calls have ended. The event loop must run meanwhile."""
        for _ in self._threads:
            self._calls.put(None)
        for thread in self._threads:
            thread.join()

    def _run_calls(self) -> None:
        while (call := self._calls.get()) is not None:
            self._run_call(*call)
            del call

    def _run_call(
        self,
        loop: asyncio.AbstractEventLoop,
        on_completion: Completion,
        function: Callable[..., object],
        arguments: tuple[object, ...],
    ) -> None:
        try:
            result = function(*arguments)
        except BaseException as error:  # A Rust panic in rocksdict is not an `Exception`.
            loop.call_soon_threadsafe(self._finish_call, on_completion, None, error)
        else:
            loop.call_soon_threadsafe(self._finish_call, on_completion, result, None)

    def _finish_call(self, on_completion: Completion, result: object, error: BaseException | None) -> None:
        self._open_count -= 1
        on_completion(result, error)
