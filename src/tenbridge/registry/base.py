"""The interface of the coordinators' shared store."""

from collections.abc import Mapping
from typing import Protocol

# etcd refuses a transaction with more than 128 operations or 1.5 MiB by default.
MAX_WRITES_PER_TRANSACTION = 64


class Registry(Protocol):
    """A linearizable, durable key-value store. Every failure is an UnavailableError."""

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return one consistent snapshot of the keys that start with `prefix`."""

    async def compare_and_swap(self, key: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        """Apply all `writes` atomically if `key` holds `expected`, where None means absent.

        `writes` must give `key` a value that it has never had. The result is whether `key` holds that value
        afterwards, so a call whose outcome is unknown can be repeated. Values are compared, not revisions,
        because a wiped or restored store reuses revisions.
        """

    async def close(self) -> None: ...
