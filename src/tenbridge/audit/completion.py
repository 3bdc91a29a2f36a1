"""Keeps a caller's disconnection from separating a change from its audit record."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")

# The event loop holds only weak references to tasks.
_running_tasks: set[asyncio.Task[Any]] = set()


async def run_to_completion(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Await `coroutine`, which continues if the caller is cancelled. It must have its own timeout."""
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_release_task)
    return await asyncio.shield(task)


def _release_task(task: asyncio.Task[Any]) -> None:
    _running_tasks.remove(task)
    if not task.cancelled():
        # A refusal that no caller awaits any more would be logged as an unexpected error.
        task.exception()
