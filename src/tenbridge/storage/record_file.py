"""The file in which a node or gateway keeps the newest rollout record across restarts."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from tenbridge.errors import CorruptionError
from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.protocol.versions import Signed

logger = logging.getLogger(__name__)

RECORD_FILE = "record.msgpack"


class RecordFile:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / RECORD_FILE
        self._saved_record: Signed | None = None

    def restore_record(self, adopt_record: Callable[[Signed], object]) -> None:
        """Pass an intact saved record to `adopt_record`, which raises CorruptionError for a bad signature."""
        if not self._path.exists():
            return
        try:
            signed = msgspec.msgpack.decode(read_state_bytes(self._path), type=Signed)
            adopt_record(signed)
            self._saved_record = signed
        except (ValueError, CorruptionError) as error:
            logger.warning("ignoring the corrupt file %s: %s", self._path, error)

    async def save_record(self, signed: Signed | None) -> bool:
        """Return whether `signed` differed from the saved record."""
        if signed == self._saved_record:
            return False
        await asyncio.to_thread(write_atomically, self._path, msgspec.msgpack.encode(signed))
        self._saved_record = signed
        return True
