"""What a coordinator process owns for its whole life, across its terms as leader."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tenbridge.config import Consortium
from tenbridge.rollout.signing import Verifier
from tenbridge.storage.models import ModelStore
from tenbridge.transport.network import Network


@dataclass(frozen=True)
class CoordinatorContext:
    """`read_time` gives Unix seconds, since deadlines are persisted and shared between machines."""

    name: str
    consortium: Consortium
    network: Network
    models: ModelStore
    signing_key: Ed25519PrivateKey
    read_time: Callable[[], float] = time.time
    # Set when an operation could not store a model. The leader then resigns if it has a standby.
    disk_failed: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def has_standby(self) -> bool:
        return len(self.consortium.coordinators) > 1

    @cached_property
    def sites(self) -> list[str]:
        return sorted(site.name for site in self.consortium.sites)

    @cached_property
    def verifier(self) -> Verifier:
        return Verifier(self.consortium.signing_public_key)
