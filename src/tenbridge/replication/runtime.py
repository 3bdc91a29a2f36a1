"""What the parts of a replica need from their host."""

from collections.abc import Callable, Coroutine
from typing import Any, Protocol, TypeVar

from tenbridge.replication.appender import LogAppend
from tenbridge.replication.messages import Message

Result = TypeVar("Result")


class Runtime(Protocol):
    def schedule(self, group: int) -> None:
        """Process the output of that group's core in the next event-loop turn."""

    def send(self, peer: str, message: Message) -> None:
        """Add `message` to the next payload for `peer`."""

    def spawn(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` until the host stops. Its exception stops the host."""

    async def run_blocking(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Call `function` in one of the host's threads."""

    def start_blocking(
        self, group: int, on_success: Callable[[], None], function: Callable[..., None], *arguments: object
    ) -> None:
        """Like `run_blocking` without a task. The group's output is processed after `on_success`.

        An exception of either function stops the host.
        """

    def start_append(self, group: int, on_success: Callable[[], None], append: LogAppend) -> None:
        """Like `start_blocking`, in a thread that never takes the GIL."""
