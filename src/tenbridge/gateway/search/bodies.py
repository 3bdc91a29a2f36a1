"""A bound on the bytes of the search bodies that one gateway process holds."""

from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

from tenbridge.errors import OverloadedError

# The connection limit bounds the total of the bodies up to this size.
MAX_UNRESERVED_BODY_BYTES = 32 * 1024
SEARCH_BUDGET_BYTES = 128 * 1024 * 1024


class SearchBodyBudget:
    """A user may hold no more bytes than stay free. A search has a timeout, so it does not wait for any."""

    def __init__(self) -> None:
        self._free_bytes = SEARCH_BUDGET_BYTES
        self._user_bytes: Counter[str] = Counter()

    @contextmanager
    def open_reservation(self, user: str) -> Iterator[Callable[[int], Awaitable[None]]]:
        """Yield the `reserve_memory` of `read_body`. Its bytes are released when the block ends."""
        reserved_bytes = 0

        async def reserve_memory(body_bytes: int) -> None:
            nonlocal reserved_bytes
            if body_bytes <= max(reserved_bytes, MAX_UNRESERVED_BODY_BYTES):
                return
            added_bytes = body_bytes - reserved_bytes
            if self._user_bytes[user] + added_bytes > self._free_bytes - added_bytes:
                raise OverloadedError(f"searches in progress leave no memory for body_bytes={body_bytes}")
            self._add_bytes(user, added_bytes)
            reserved_bytes = body_bytes

        try:
            yield reserve_memory
        finally:
            if reserved_bytes:
                self._add_bytes(user, -reserved_bytes)

    def _add_bytes(self, user: str, byte_count: int) -> None:
        self._free_bytes -= byte_count
        self._user_bytes[user] += byte_count
        if not self._user_bytes[user]:
            del self._user_bytes[user]
