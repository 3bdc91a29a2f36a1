"""Asks the sites for their versions, on behalf of searches that wait for one and of the status route."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, VersionNotReadyError
from tenbridge.gateway.search.coverage import list_missing_sites
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.scatter import Scatter, ScatterContext, create_probe
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.protocol.api import MissingSite
from tenbridge.protocol.search import SiteRequest
from tenbridge.protocol.versions import AWAIT_RETIREMENT, RolloutRecord, Signed
from tenbridge.service import TaskSet

PROBE_INTERVAL_S = 0.025
PROBE_TIMEOUT_S = 0.25
RETIREMENT_TIMEOUT_S = 5.0


class VersionProber:
    def __init__(
        self, get_context: Callable[[], ScatterContext], versions: VersionTracker, tasks: TaskSet
    ) -> None:
        self._get_context = get_context
        self._versions = versions
        self._tasks = tasks
        self._waiter_count = 0
        self._release_request = asyncio.Event()
        self._probe_task: asyncio.Task[None] | None = None
        tasks.run_periodically(self._collect_retirements, 0, "collect retirements")

    async def confirm_active_version(self, timeout_s: float) -> tuple[int | None, list[MissingSite]]:
        """Return the version that a search sent now would be answered under, and the sites it would miss.

        The version is None if it is unknown.
        """
        deadline = read_clock() + timeout_s
        while (record := self._versions.record) is not None and read_clock() < deadline:
            outcome, readiness = await asyncio.gather(
                self._probe_sites(record, deadline),
                self._probe_sites(record, deadline, checks_readiness=True),
            )
            if outcome is not None and readiness is not None:
                version = record.active.version
                is_current = len(outcome.replies) >= record.confirmation_count
                is_released = is_current and await self.wait_for_release(version, deadline)
                return version if is_released else None, list_missing_sites(readiness.failures)
        return None, []

    async def wait_for_model(self, min_version: int, deadline: float) -> None:
        """Raises VersionNotReadyError unless a version from `min_version` on is active and loaded in time."""
        versions = self._versions

        def is_recent() -> bool:
            return versions.record is None or versions.record.active.version >= min_version

        def is_usable() -> bool:
            return is_recent() and versions.get_active_encoder() is not None

        if is_usable():
            return
        if not await self._probe_until(is_recent, deadline):
            raise VersionNotReadyError(f"min_version={min_version} was not active at the deadline")
        if not await versions.wait_until(is_usable, deadline):
            raise VersionNotReadyError("this gateway had not loaded the active model at the deadline")

    async def wait_for_release(self, version: int, deadline: float) -> bool:
        versions = self._versions
        if versions.released_version >= version:
            return True
        self._release_request.set()
        return await versions.wait_until(lambda: versions.released_version >= version, deadline)

    async def _collect_retirements(self) -> None:
        """While a response waits for its version's release, keep a call open at each unretired site.

        Under load, the replies to the next batches release it first. Calls from every gateway to every node
        would then only delay them (journal/cutover-interference.md).
        """
        await self._release_request.wait()
        versions, routes = self._versions, self._get_context().routes
        await asyncio.sleep(PROBE_INTERVAL_S)
        record, signed = versions.record, versions.signed_record
        if record is None or signed is None or versions.released_version >= record.active.version:
            self._release_request.clear()
            return
        version = record.active.version
        calls = [
            self._tasks.spawn(self._await_retirement(site, version, signed), "await a retirement")
            for site in record.members
            if versions.site_versions.get(site, 0) < version and routes.get_route(site).targets
        ]
        await versions.wait_until(
            lambda: versions.released_version >= version or versions.record is not record,
            read_clock() + RETIREMENT_TIMEOUT_S,
        )
        for call in calls:
            call.cancel()

    async def _await_retirement(self, site: str, version: int, signed: Signed) -> None:
        with suppress(TenbridgeError):
            client = self._get_context().routes.network.get_site(site)
            await client.call_replicas(0, AWAIT_RETIREMENT, signed, RETIREMENT_TIMEOUT_S)
            self._versions.report_site_version(site, version)

    async def _probe_until(self, condition: Callable[[], bool], deadline: float) -> bool:
        """Wait for `condition` while one shared task asks the sites for their versions."""
        if condition():
            return True
        self._waiter_count += 1
        try:
            if self._probe_task is None or self._probe_task.done():
                self._probe_task = self._tasks.spawn(self._probe_repeatedly(), "probe site versions")
            return await self._versions.wait_until(condition, deadline)
        finally:
            self._waiter_count -= 1

    async def _probe_repeatedly(self) -> None:
        # Each reply updates the tracker as it arrives, so a slow site must not hold up the next probe.
        while self._waiter_count and (record := self._versions.record) is not None:
            self._probe_sites(record, read_clock() + PROBE_TIMEOUT_S)
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _probe_sites(
        self, record: RolloutRecord, deadline: float, checks_readiness: bool = False
    ) -> "asyncio.Future[Outcome | None]":
        request = SiteRequest(create_probe(record, checks_readiness))
        return Scatter(self._get_context(), record, request, None, record.required, deadline).send_requests()
