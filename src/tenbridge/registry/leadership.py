"""Leader election and fenced writes, both on one registry key.

Every write of the leader replaces that key with a new random value, on condition that it still holds the
previous one. The write therefore fails after a takeover, and also after the registry was wiped or rolled
back. Timeouts only decide when a takeover is attempted; safety does not depend on them.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Mapping

from tenbridge.clock import read_clock
from tenbridge.errors import NotLeaderError, UnavailableError
from tenbridge.registry.base import Registry

logger = logging.getLogger(__name__)

LEADER_KEY = "leader"
RENEWAL_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.25
TAKEOVER_TIMEOUT_S = 3.5
COMMIT_TIMEOUT_S = 10.0

_FENCE_MISMATCH = "the registry was taken over, wiped or rolled back"


class LeadershipLostError(NotLeaderError):
    """The leader's state may be stale: it must discard it and win another election."""

    code = "leadership_lost"


def _create_fence(lease_id: str) -> bytes:
    """`lease_id` is the coordinator's name, a space and a token that is unique to one lease."""
    return f"{lease_id} {secrets.token_hex(16)}".encode()


class Lease:
    """The right to write to the registry. After one LeadershipLostError, every method raises it."""

    def __init__(self, registry: Registry, lease_id: str, fence: bytes) -> None:
        self._registry = registry
        self._id = lease_id
        self._fence = fence
        self._lock = asyncio.Lock()
        self._is_lost = asyncio.Event()
        self._loss_reason = ""

    async def read_entries(self) -> dict[str, bytes]:
        """Return the registry as it was at some time during this call. Renewals continue meanwhile."""
        entries = await self._registry.read_prefix("")
        if not entries.get(LEADER_KEY, b"").startswith(self._id.encode()):
            raise self.revoke(_FENCE_MISMATCH)
        await self.confirm_leadership()
        return entries

    async def confirm_leadership(self) -> None:
        """Return only if nobody else has changed the registry since this leader's last write."""
        async with self._lock:
            entries = await self._registry.read_prefix(LEADER_KEY)
            if self._is_lost.is_set() or entries.get(LEADER_KEY) != self._fence:
                raise self.revoke(_FENCE_MISMATCH)

    async def commit(self, writes: Mapping[str, bytes]) -> None:
        """Apply `writes` atomically. If cancelled, they are still applied, before those of later calls."""
        task = asyncio.create_task(self._commit_in_order(writes))
        task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(task)

    async def renew_until_lost(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_S):
                    await self._is_lost.wait()
            await self.commit({})

    def require_leadership(self) -> None:
        """Raise if the lease is already known to be lost."""
        if self._is_lost.is_set():
            raise LeadershipLostError(self._loss_reason)

    def revoke(self, reason: str) -> LeadershipLostError:
        """End the lease, and return the error for the caller to raise."""
        self._loss_reason = self._loss_reason or reason
        self._is_lost.set()
        return LeadershipLostError(self._loss_reason)

    async def _commit_in_order(self, writes: Mapping[str, bytes]) -> None:
        async with self._lock:
            start_time = read_clock()
            fenced_writes = {**writes, LEADER_KEY: _create_fence(self._id)}
            while not self._is_lost.is_set():
                try:
                    if not await self._registry.compare_and_swap(LEADER_KEY, self._fence, fenced_writes):
                        break
                    self._fence = fenced_writes[LEADER_KEY]
                    return
                except UnavailableError as error:
                    if read_clock() - start_time >= COMMIT_TIMEOUT_S:
                        raise self.revoke(error.detail) from error
                    await asyncio.sleep(POLL_INTERVAL_S)
            raise self.revoke(_FENCE_MISMATCH)


class Election:
    """`leader` names the coordinator that held the lease when the registry was last read."""

    def __init__(self, registry: Registry, name: str) -> None:
        self.leader: str | None = None
        self._registry = registry
        self._name = name

    async def acquire_lease(self, delay_s: float = 0.0) -> Lease:
        """Follow the leader, and take over once it stops renewing, but not within `delay_s`."""
        loop = asyncio.get_running_loop()
        earliest_time = loop.time() + delay_s
        observed_fence: bytes | None = None
        observation_time = loop.time()
        is_registry_available = True
        while True:
            try:
                fence = (await self._registry.read_prefix(LEADER_KEY)).get(LEADER_KEY)
                # The leader cannot renew during an outage of the registry, so the timeout restarts after it.
                if fence != observed_fence or not is_registry_available:
                    observed_fence, observation_time = fence, loop.time()
                is_registry_available = True
                self.leader = None if fence is None else fence.decode(errors="replace").partition(" ")[0]
                is_expired = loop.time() - observation_time >= TAKEOVER_TIMEOUT_S
                if (is_expired or self.leader in (None, self._name)) and loop.time() >= earliest_time:
                    lease_id = f"{self._name} {secrets.token_hex(8)}"
                    new_fence = _create_fence(lease_id)
                    if await self._registry.compare_and_swap(LEADER_KEY, fence, {LEADER_KEY: new_fence}):
                        self.leader = self._name
                        return Lease(self._registry, lease_id, new_fence)
            except UnavailableError as error:
                if is_registry_available:
                    logger.warning("the registry is unavailable: %s", error)
                self.leader, is_registry_available = None, False
            await asyncio.sleep(POLL_INTERVAL_S)
