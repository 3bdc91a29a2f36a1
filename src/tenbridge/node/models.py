"""The weights files of one node."""

import asyncio
import os
import random
from pathlib import Path

from tenbridge.config import Consortium
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.site import FETCH_MODEL
from tenbridge.protocol.versions import READ_COORDINATOR_MODEL, READ_MODEL
from tenbridge.storage.models import ModelSource, ModelStore
from tenbridge.transport.network import Network


class NodeModels:
    def __init__(self, network: Network, consortium: Consortium, directory: Path) -> None:
        self.store = ModelStore(directory)
        self._site_sources: list[ModelSource] = [
            (peer, READ_MODEL)
            for peer in network.get_site(network.identity.site).peers
            if peer.name != network.identity.name
        ]
        self._coordinator_sources: list[ModelSource] = [
            (network.get_peer(entry.name), READ_COORDINATOR_MODEL) for entry in consortium.coordinators
        ]
        self._min_age_s = consortium.settings.round_timeout_s
        network.register(READ_MODEL, self.store.read_chunk)
        network.register(FETCH_MODEL, self._handle_fetch)

    async def fetch(self, sha256: str) -> Path:
        """Return the verified file. It is kept for at least the duration of a round."""
        random.shuffle(self._site_sources)
        path = await self.store.fetch(sha256, self._site_sources + self._coordinator_sources)
        os.utime(path)
        return path

    async def keep_only(self, digests: set[str]) -> None:
        """Fetch the listed models that are absent, and remove the others."""
        await asyncio.to_thread(self.store.remove_except, digests, self._min_age_s)
        for sha256 in digests:
            if not self.store.contains(sha256):
                await self.fetch(sha256)

    async def _handle_fetch(self, caller: Identity, sha256: str) -> Empty:
        await self.fetch(sha256)
        return Empty()
