"""A small checksummed file that holds one value."""

import asyncio
import logging
import zlib
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from tenbridge.files import read_state_bytes, write_atomically

logger = logging.getLogger(__name__)

T = TypeVar("T")

_CHECKSUM_BYTES = 4


class StateFile(Generic[T]):
    """`value` is None while the file is absent or damaged."""

    def __init__(self, path: Path, value_type: type[T]) -> None:
        self.value: T | None = None
        self.path = path
        # One thread keeps the writes in order, also after a caller's timeout.
        self._executor = ThreadPoolExecutor(1, path.name)
        self._pending_writes: set[Future[None]] = set()
        if path.exists():
            content = read_state_bytes(path)
            if _add_checksum(payload := content[_CHECKSUM_BYTES:]) == content and payload:
                with suppress(msgspec.ValidationError):
                    self.value = msgspec.msgpack.decode(payload, type=value_type)
            if self.value is None:
                logger.warning("ignoring the corrupt file %s", path)

    async def save_value(self, value: T) -> None:
        if self._pending_writes or value != self.value:
            self._pending_writes.add(write := self._executor.submit(self.write_value, value))
            write.add_done_callback(self._pending_writes.discard)
            await asyncio.wrap_future(write)

    def write_value(self, value: T) -> None:
        """Blocks."""
        write_atomically(self.path, _add_checksum(msgspec.msgpack.encode(value)))
        self.value = value


def _add_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES) + payload
