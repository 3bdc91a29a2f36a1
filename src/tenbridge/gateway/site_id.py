"""The gateway's copy of the site id, which reveals that all nodes lost their data."""

import asyncio
import logging
import re
import zlib
from contextlib import suppress
from pathlib import Path

from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.protocol.data_loss import VERIFY_SITE_ID
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

VERIFY_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 60.0


class SiteIdWitness:
    """The checksum has its own file, because earlier releases read all of `site-id` as the id."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._path = directory / "site-id"
        self._checksum_path = directory / "site-id.crc32"
        self._site_id = self._load_site_id()
        tasks.run_periodically(
            self._verify_site_id,
            lambda: VERIFY_INTERVAL_S if self._site_id else RETRY_INTERVAL_S,
            "verify site id",
            retry_s=RETRY_INTERVAL_S,
        )

    async def _verify_site_id(self) -> None:
        site_id = await self._site.call_leader(0, VERIFY_SITE_ID, self._site_id, CALL_TIMEOUT_S)
        if site_id and not self._site_id:
            await asyncio.to_thread(self._save_site_id, site_id.encode())
            self._site_id = site_id

    def _load_site_id(self) -> str:
        """Return "" if the file is absent or corrupt. A file of an earlier release gets its checksum."""
        if not self._path.exists():
            return ""
        content = read_state_bytes(self._path)
        if re.fullmatch(rb"[0-9a-f]{16}", content):
            if not self._checksum_path.exists():
                # A full disk postpones the checksum to the next start.
                with suppress(OSError):
                    self._save_site_id(content)
                return content.decode()
            if read_state_bytes(self._checksum_path) == _compute_checksum(content):
                return content.decode()
        logger.warning("ignoring the corrupt file %s", self._path)
        return ""

    def _save_site_id(self, content: bytes) -> None:
        write_atomically(self._checksum_path, _compute_checksum(content))
        write_atomically(self._path, content)


def _compute_checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4)
