"""Downloads weights from the sites, and tells lost ones from those that an outage hides."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from typing import TypeVar

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.errors import UnavailableError
from tenbridge.protocol.versions import READ_COORDINATOR_MODEL, READ_MODEL
from tenbridge.rollout.voters import Voters
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S

T = TypeVar("T")

RETRY_INTERVAL_S = 0.5
# How long a takeover repeats the download of weights that only a minority of sites holds.
HOLDER_RETRY_TIMEOUT_S = 3.0
# How long it waits for that download in total. The download then continues in the background.
HOLDER_DOWNLOAD_TIMEOUT_S = 10.0


async def retry_while_unavailable(operation: Callable[[], Awaitable[T]], timeout_s: float) -> T:
    """Repeat `operation` after an UnavailableError. The first such error after `timeout_s` is raised."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while True:
        try:
            return await operation()
        except UnavailableError:
            if loop.time() >= deadline:
                raise
        await asyncio.sleep(RETRY_INTERVAL_S)


class WeightsFetcher:
    def __init__(self, context: CoordinatorContext, voters: Voters) -> None:
        self._context = context
        self._voters = voters

    async def fetch_weights(self, sha256: str, max_age_s: float = 0.0) -> Path:
        """Return the local weights file, copying it from a site or another coordinator if needed."""
        network = self._context.network
        sources = [
            (peer, READ_MODEL) for site in self._context.sites for peer in network.get_site(site).peers
        ]
        sources += [
            (network.get_peer(coordinator.name), READ_COORDINATOR_MODEL)
            for coordinator in self._context.consortium.coordinators
            if coordinator.name != self._context.name
        ]
        # A paused peer costs a timeout, so those that answered most recently are asked first.
        sources.sort(key=lambda source: source[0].last_receive_time, reverse=True)
        return await self._context.models.fetch(sha256, sources, max_age_s)

    async def can_fetch_weights(self, sha256: str) -> bool:
        """Backups omit retired weights, so a restored consortium has versions without any."""
        try:
            await self.fetch_weights(sha256, SERVED_VERIFICATION_INTERVAL_S)
        except UnavailableError:
            return False
        return True

    async def fetch_unless_lost(self, sha256: str, timeout_s: float) -> bool:
        """Return False if the weights are lost, and raise UnavailableError if an outage leaves that unknown.

        They are lost if every source lacks them or, after `timeout_s`, if a majority of sites does.
        """

        async def download_weights() -> bool:
            try:
                await self.fetch_weights(sha256)
            except UnavailableError as error:
                if error.fields.get("silent_sources"):
                    raise
                return False
            return True

        try:
            return await retry_while_unavailable(download_weights, timeout_s)
        except UnavailableError as error:
            if not self._voters.is_quorum(self._find_answering_sites(error)):
                raise
            return False

    async def fetch_from_holders(self, sha256: str, holders: Collection[str]) -> bool:
        """Return False if the weights are lost. Raises UnavailableError if one of `holders` may have them."""

        async def download_weights() -> bool:
            try:
                await self.fetch_weights(sha256)
            except UnavailableError as error:
                if not self._find_answering_sites(error).issuperset(holders):
                    raise
                return False
            return True

        try:
            async with asyncio.timeout(HOLDER_DOWNLOAD_TIMEOUT_S):
                return await retry_while_unavailable(download_weights, HOLDER_RETRY_TIMEOUT_S)
        except TimeoutError:
            raise UnavailableError(
                f"the download of sha256={sha256} exceeded {HOLDER_DOWNLOAD_TIMEOUT_S:g} s"
            ) from None

    def _find_answering_sites(self, download_error: UnavailableError) -> set[str]:
        """A site stores weights at a majority of shard 0's nodes, so half of those nodes answer for it."""
        silent_names = download_error.fields.get("silent_sources", ())
        sites = set()
        for site in self._context.consortium.sites:
            nodes = self._context.network.get_site(site.name).entry.get_replica_nodes(0)
            if 2 * sum(node.name in silent_names for node in nodes) <= len(nodes):
                sites.add(site.name)
        return sites
