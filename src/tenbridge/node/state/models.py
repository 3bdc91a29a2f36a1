"""The weights files of one node."""

import asyncio
import os
import random
from collections.abc import Sequence
from pathlib import Path

from tenbridge.background_budget import MIN_BYTES_PER_S, BackgroundBudget
from tenbridge.config import Consortium
from tenbridge.errors import NotFoundError
from tenbridge.node.state.model_relay import ModelRelay
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.site import FETCH_MODEL
from tenbridge.protocol.versions import (
    READ_COORDINATOR_MODEL,
    READ_MEMBER_MODEL,
    READ_MODEL,
    STORE_MODEL_TIMEOUT_S,
    ModelChunk,
    ModelReference,
    ReadModelRequest,
)
from tenbridge.storage.models import (
    SERVED_VERIFICATION_INTERVAL_S,
    ModelSource,
    ModelStore,
    select_member_sources,
)
from tenbridge.transport.network import Network

# From this many sites on, one node per site keeps a retired model. Below it, all nodes of shard 0 do.
MIN_SITES_FOR_SINGLE_COPY = 9
# A small part of the time after which peers consider a node without the weights stalled.
MAX_LOAD_DELAY_S = 2.0


class NodeModels:
    def __init__(
        self,
        network: Network,
        consortium: Consortium,
        directory: Path,
        budget: BackgroundBudget | None = None,
    ) -> None:
        settings = consortium.settings
        timeout_s = min(settings.round_timeout_s, settings.rollout_timeout_s, STORE_MODEL_TIMEOUT_S)
        # The running round may start from, or compare with, a retired version.
        self.round_digests: frozenset[str] = frozenset()
        # The models of the rollout record, which members exchange while no coordinator delivers them.
        self.record_digests: frozenset[str] = frozenset()
        self.building_digest: str | None = None
        self._network = network
        self._budget = budget
        # A download has one chunk in flight, which would otherwise wait behind each bulk put.
        self._gateway_pacer = budget.create_pacer(timeout_s, MIN_BYTES_PER_S) if budget else None
        pacer = budget.create_pacer(timeout_s, MIN_BYTES_PER_S) if budget else None
        self.store = ModelStore(directory, pacer)
        self.relay = ModelRelay(network)
        self._site = network.get_site(network.identity.site)
        self._coordinator_sources: list[ModelSource] = [
            (network.get_peer(entry.name), READ_COORDINATOR_MODEL) for entry in consortium.coordinators
        ]
        self._name = network.identity.name
        self._is_small_consortium = len(consortium.sites) < MIN_SITES_FOR_SINGLE_COPY
        self._min_age_s = consortium.settings.round_timeout_s
        network.register(READ_MODEL, self._handle_read)
        network.register(READ_MEMBER_MODEL, self._handle_member_read)
        network.register(FETCH_MODEL, self._handle_fetch)

    async def fetch(self, sha256: str, max_age_s: float = 0.0) -> Path:
        """Return the verified file. It is kept for at least the duration of a round."""
        sources: list[ModelSource] = [
            (peer, READ_MODEL) for peer in self._site.peers if peer.name != self._name
        ]
        random.shuffle(sources)
        sources += self._coordinator_sources
        if sha256 in self.record_digests:
            sources += [*select_member_sources(self._network), (self.relay, READ_MODEL)]
        path = await self.store.fetch(sha256, sources, max_age_s)
        os.utime(path)
        return path

    async def wait_for_load_time(self, sha256: str) -> None:
        """While searches arrive, delay the building model's load and the start of its backfill at random.

        All nodes learn of it at once, and neither step can be paced (journal/small-sites.md).
        """
        if sha256 == self.building_digest and self._budget and self._budget.is_limited():
            await asyncio.sleep(random.uniform(0, MAX_LOAD_DELAY_S))

    async def maintain_archive(self, active_version: int, models: Sequence[ModelReference]) -> None:
        """Fetch the absent or corrupt weights that this node must keep, and remove the others."""
        digests = {
            model.sha256
            for model in models
            if model.version >= active_version or self._is_archived_here(model.version)
        }
        await asyncio.to_thread(self._remove_weights, {model.sha256 for model in models} - digests, digests)
        served_digests = {model.sha256 for model in models if model.version >= active_version}
        await self.store.repair_files(self.fetch, served_digests, digests)

    def _remove_weights(self, retired_digests: set[str], kept_digests: set[str]) -> None:
        """Blocks: unlinking a file frees its cached pages."""
        for sha256 in retired_digests - self.round_digests:
            self.store.get_path(sha256).unlink(missing_ok=True)
        self.store.remove_except(kept_digests | self.round_digests, self._min_age_s)

    def _is_archived_here(self, version: int) -> bool:
        """While shard 0 moves, all its replicas keep all models, so that the next owner of each finds it."""
        names, learners = self._site.placement.list_voters(0), self._site.placement.list_learners(0)
        if self._is_small_consortium or learners:
            return self._name in names + learners
        return self._name == names[version % len(names)]

    async def _handle_read(self, caller: Identity, request: ReadModelRequest) -> ModelChunk:
        if request.needs_verification:
            await self.fetch(request.sha256, SERVED_VERIFICATION_INTERVAL_S if request.offset else 0.0)
        chunk = await self.store.read_chunk(caller, request)
        # All gateways fetch a new model at once, and have no budget. The first chunk has a short timeout.
        is_paced = caller.role == "gateway" and request.sha256 == self.building_digest and request.offset
        if is_paced and chunk.content and self._gateway_pacer is not None:
            await self._gateway_pacer.pace_step(len(chunk.content), len(chunk.content) / chunk.total_bytes)
        return chunk

    async def _handle_member_read(self, caller: Identity, request: ReadModelRequest) -> ModelChunk:
        if request.sha256 not in self.record_digests:
            raise NotFoundError(
                f"sha256={request.sha256[:80]!r} is neither the active nor the building model"
            )
        return await self.store.read_chunk(caller, request)

    async def _handle_fetch(self, caller: Identity, sha256: str) -> Empty:
        await self.fetch(sha256)
        return Empty()
