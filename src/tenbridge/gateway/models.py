"""The gateway's two model slots, kept current through heartbeats to the site's nodes."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from weakref import WeakSet

from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import UnavailableError
from tenbridge.files import is_disk_stalled
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.protocol.status import (
    RELAY_MODEL_CHUNK,
    SEND_GATEWAY_HEARTBEAT,
    GatewayHeartbeat,
    RelayedChunk,
)
from tenbridge.protocol.versions import ADOPT_RECORD, READ_MODEL, ReadModelRequest, Signed
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet, call_for_each
from tenbridge.storage.models import CHUNK_TIMEOUT_S, REPAIR_INTERVAL_S, ModelSource, ModelStore
from tenbridge.storage.record_file import RecordFile
from tenbridge.transport.network import Peer, SiteClient

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 1.0
HEARTBEAT_RETRY_INTERVAL_S = 0.5
HEARTBEAT_TIMEOUT_S = 2.0
LOAD_RETRY_INTERVAL_S = 0.25


class EncoderSlots:
    """Keeps the models of the newest record loaded. `fetch_model` returns the path for a digest."""

    def __init__(self, versions: VersionTracker, fetch_model: Callable[[str], Awaitable[str]]) -> None:
        self._versions = versions
        self._fetch_model = fetch_model

    def start(self, tasks: TaskSet) -> None:
        tasks.run_periodically(
            self._load_models,
            FALLBACK_INTERVAL_S,
            "load models",
            self._versions.record_changed,
            LOAD_RETRY_INTERVAL_S,
        )

    def _find_retired_digests(self) -> set[str]:
        record = self._versions.record
        return self._versions.encoders.keys() - [model.sha256 for model in (record.models if record else ())]

    async def _load_models(self) -> None:
        versions = self._versions
        record, signed = versions.record, versions.signed_record
        if record is None:
            return
        digests = [model.sha256 for model in record.models]
        encoders = dict(versions.encoders)
        if retired := [encoders.pop(sha256) for sha256 in self._find_retired_digests()]:
            versions.set_encoders(encoders)
            # Dropping the last reference unmaps the weights, which takes milliseconds.
            await asyncio.to_thread(retired.clear)
        await self._save_record(signed, digests)
        await call_for_each(
            self._load_model, [sha256 for sha256 in dict.fromkeys(digests) if sha256 not in versions.encoders]
        )

    async def _save_record(self, signed: Signed | None, digests: list[str]) -> None:
        """Only the process that owns the data directory saves anything."""

    async def _load_model(self, sha256: str) -> None:
        encoder = await asyncio.to_thread(load_encoder, await self._fetch_model(sha256), for_server=True)
        self._versions.set_encoders({**self._versions.encoders, sha256: encoder})


class ModelSlots(EncoderSlots):
    """The record and its weights stay on disk, so a restarted gateway serves while its own site is down."""

    def __init__(
        self,
        directory: Path,
        site: SiteClient,
        versions: VersionTracker,
        is_loaded_by_children: Callable[[str], bool] = lambda _: True,
        select_member_sources: Callable[[], list[ModelSource]] = list,
    ) -> None:
        super().__init__(versions, self.fetch_model)
        self._store = ModelStore(directory / "models")
        self._record_file = RecordFile(directory)
        self._site = site
        self._is_loaded_by_children = is_loaded_by_children
        self._select_member_sources = select_member_sources
        self._disk_failure: str | None = None
        self._heartbeat_events = WeakSet[asyncio.Event]()
        self._record_file.restore_record(versions.adopt_record)

    def start(self, tasks: TaskSet) -> None:
        self._site.run_for_each_peer(tasks, self._start_heartbeats)
        tasks.run_periodically(self._repair_weights, REPAIR_INTERVAL_S, "repair weights")
        super().start(tasks)

    def _start_heartbeats(self, peer: Peer, tasks: TaskSet) -> None:
        self._heartbeat_events.add(event := asyncio.Event())
        send_heartbeat, name = partial(self._send_heartbeat, peer, tasks), f"heartbeat to {peer.name}"
        tasks.run_periodically(send_heartbeat, HEARTBEAT_INTERVAL_S, name, event, HEARTBEAT_RETRY_INTERVAL_S)

    async def _load_models(self) -> None:
        try:
            await super()._load_models()
        except OSError as error:
            self._disk_failure = error.strerror
            raise
        self._disk_failure = None

    async def _repair_weights(self) -> None:
        """The files are read again when this gateway, one of its processes or an encoder restarts."""
        await self._store.repair_files(self.fetch_model, list(self._versions.encoders))

    async def _send_heartbeat(self, peer: Peer, tasks: TaskSet) -> None:
        loaded_digests = list(filter(self._is_loaded_by_children, self._versions.encoders))
        disk_failure = "its disk does not complete a write" if is_disk_stalled() else self._disk_failure
        heartbeat = GatewayHeartbeat(loaded_digests, disk_failure)
        reply = await peer.call(SEND_GATEWAY_HEARTBEAT, heartbeat, HEARTBEAT_TIMEOUT_S)
        if reply.model_request is not None:
            tasks.spawn(self._relay_model(peer, reply.model_request), f"relay weights to {peer.name}")
        if reply.record is not None:
            record = self._versions.adopt_record(reply.record)
            self._versions.report_site_version(self._site.entry.name, record.active.version)
            # Searches offer a record only once, but a restore returns a site to an older one.
            known_record, signed = self._versions.record, self._versions.signed_record
            if known_record is not None and signed is not None and known_record.active != record.active:
                await peer.call(ADOPT_RECORD, signed, HEARTBEAT_TIMEOUT_S)

    async def _relay_model(self, peer: Peer, request: ReadModelRequest | None) -> None:
        while request is not None:
            relayed = RelayedChunk(request, await self._store.read_chunk(peer.identity, request))
            request = (await peer.call(RELAY_MODEL_CHUNK, relayed, CHUNK_TIMEOUT_S)).model_request

    async def fetch_model(self, sha256: str) -> str:
        peers = random.sample(self._site.peers, len(self._site.peers))
        peers.sort(key=lambda peer: not peer.is_connected)
        sources = [(peer, READ_MODEL) for peer in peers] + self._select_member_sources()
        try:
            return str(await self._store.fetch(sha256, sources))
        except UnavailableError as error:
            # The detail lists the nodes in a random order, which would be logged as a new failure each time.
            raise UnavailableError(f"no node delivered the weights with sha256={sha256}") from error

    async def _save_record(self, signed: Signed | None, digests: list[str]) -> None:
        if await self._record_file.save_record(signed):
            await asyncio.to_thread(self._store.remove_except, digests, 0)

    async def _load_model(self, sha256: str) -> None:
        await super()._load_model(sha256)
        logger.info("loaded the model with sha256=%s", sha256)
        for event in self._heartbeat_events:
            event.set()
