"""The gateway's copy of the site id, which reveals that all nodes lost their data."""

import asyncio
from pathlib import Path

from tenbridge.files import write_atomically
from tenbridge.protocol.data_loss import VERIFY_SITE_ID
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

VERIFY_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 60.0


class SiteIdWitness:
    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._path = directory / "site-id"
        self._site_id = self._path.read_text(encoding="latin-1") if self._path.exists() else ""
        tasks.run_periodically(
            self._verify_site_id,
            lambda: VERIFY_INTERVAL_S if self._site_id else RETRY_INTERVAL_S,
            "verify site id",
            retry_s=RETRY_INTERVAL_S,
        )

    async def _verify_site_id(self) -> None:
        site_id = await self._site.call_leader(0, VERIFY_SITE_ID, self._site_id, CALL_TIMEOUT_S)
        if site_id and not self._site_id:
            await asyncio.to_thread(write_atomically, self._path, site_id.encode())
            self._site_id = site_id
