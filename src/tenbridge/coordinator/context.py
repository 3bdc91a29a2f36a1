"""What a coordinator process owns for its whole life, across its terms as leader."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tenbridge.config import Consortium
from tenbridge.coordinator.history import ClockReading
from tenbridge.rollout.signing import Verifier
from tenbridge.storage.models import ModelStore
from tenbridge.transport.network import Network


@dataclass(frozen=True)
class CoordinatorContext:
    """`read_wall_time` gives the Unix seconds that are shown to users. Intervals use `read_time`."""

    name: str
    consortium: Consortium
    network: Network
    models: ModelStore
    signing_key: Ed25519PrivateKey
    read_wall_time: Callable[[], float] = time.time
    # Set when an operation could not store a model. The leader then resigns if it has a standby.
    disk_failed: asyncio.Event = field(default_factory=asyncio.Event)

    def read_time(self) -> float:
        """Return the wall time of the first call plus the time since, whatever steps the wall clock takes."""
        return self._clock_offset_s + asyncio.get_running_loop().time()

    def read_clocks(self) -> ClockReading:
        return ClockReading(self.name, self.read_time(), self.read_wall_time())

    @cached_property
    def _clock_offset_s(self) -> float:
        return self.read_wall_time() - asyncio.get_running_loop().time()

    @property
    def has_standby(self) -> bool:
        return len(self.consortium.coordinators) > 1

    @cached_property
    def sites(self) -> list[str]:
        return sorted(site.name for site in self.consortium.sites)

    @cached_property
    def verifier(self) -> Verifier:
        return Verifier(self.consortium.signing_public_key)
