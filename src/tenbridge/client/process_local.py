"""State that a forked process must not share with its parent."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class ProcessLocal(Generic[T]):
    """One value per process, created at its first use. Threads may share it.

    An inherited connection delivers a response to whichever process reads first, and an inherited lock may be
    held by a thread that the child lacks. The parent's value stays referenced in the child, because
    finalizing an event loop there would unregister the parent's descriptors from their shared epoll instance.
    """

    def __init__(self, create_value: Callable[[], T]) -> None:
        self._create_value = create_value
        self._values: dict[int, T] = {}

    def get_value(self) -> T:
        if (pid := os.getpid()) not in self._values:
            self._values.setdefault(pid, self._create_value())
        return self._values[pid]
