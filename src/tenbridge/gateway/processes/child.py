"""A gateway's child process. It serves the connections that the parent passes to it, and writes no file."""

import asyncio
import contextlib
import os
import socket
import sys
import time
from pathlib import Path

import msgspec

from tenbridge.audit.log import AuditRecorder, FlushCallback
from tenbridge.clock import read_clock
from tenbridge.config import GatewayConfig
from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.gateway.application import GatewayProcess
from tenbridge.gateway.authentication import MAX_REVOCATION_DELAY_S
from tenbridge.gateway.models import EncoderSlots
from tenbridge.gateway.processes import messages
from tenbridge.gateway.processes.channel import Channel
from tenbridge.gateway.processes.metrics import export_metrics
from tenbridge.gateway.removal_witness import REMOVAL_TIMEOUT_S
from tenbridge.gateway.routes.status import CONNECT_WAIT_S
from tenbridge.gateway.witnesses import COPY_TIMEOUT_S
from tenbridge.logs import configure_logging
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.method import Empty
from tenbridge.protocol.status import ProcessFigures
from tenbridge.service import TaskSet, run_service

AUDIT_FORWARD_DELAY_S = 0.02
PARENT_CHECK_INTERVAL_S = 1.0
PARENT_TIMEOUT_S = 5.0

_SILENT_PARENT_DETAIL = f"the parent process has not answered for {PARENT_TIMEOUT_S:g} s"


class AuditForwarder(AuditRecorder):
    """Sends records to the parent's log, and refuses requests whenever that log would."""

    def __init__(self, process_name: str, channel: Channel) -> None:
        super().__init__(process_name)
        self._channel = channel
        self._forwarded_bytes = 0
        self._state_age_s = self._last_flush_s = 0.0

    @property
    def pending_bytes(self) -> int:
        return len(self._pending) + self._forwarded_bytes

    async def check_parent(self) -> None:
        """The age of the parent's state is counted in calls, so a pause of the whole gateway adds none."""
        self._state_age_s += PARENT_CHECK_INTERVAL_S
        if self._state_age_s > PARENT_TIMEOUT_S:
            self.write_failure = _SILENT_PARENT_DETAIL

    def adopt_state(self, state: messages.AuditState) -> None:
        self._state_age_s = 0.0
        self.write_failure = state.write_failure
        self.record_delay_s = state.record_delay_s
        self._forwarded_bytes = state.pending_bytes + self._channel.unsent_bytes

    def append_records(self, content: bytes, record_count: int = 1, refused_count: int = 0) -> None:
        if not self._pending:
            asyncio.get_running_loop().call_later(AUDIT_FORWARD_DELAY_S, self.forward_records)
        super().append_records(content, record_count, refused_count)

    def forward_records(self) -> None:
        if self._pending or self._refused_count:
            self._channel.notify(messages.APPEND_AUDIT, self._take_records())

    def start_flush(self, callback: FlushCallback) -> None:
        def report_result(reply: messages.AuditState | TenbridgeError) -> None:
            if isinstance(reply, TenbridgeError):
                callback(UnavailableError(reply.detail))
            else:
                self.adopt_state(reply)
                # The wait for both event loops counts too. A single slow flush predicts nothing.
                duration_s = read_clock() - start_time
                self.record_delay_s = max(self.record_delay_s, min(duration_s, self._last_flush_s))
                self._last_flush_s = duration_s
                callback(None if reply.write_failure is None else OSError(reply.write_failure))

        start_time = read_clock()
        self._channel.start_call(messages.FLUSH_AUDIT, self._take_records(), report_result)

    def _take_records(self) -> messages.AuditRecords:
        records = messages.AuditRecords(bytes(self._pending), self._pending_count, self._refused_count)
        self._forwarded_bytes += len(self._pending)
        self._pending.clear()
        self._pending_count = self._refused_count = 0
        return records


class ParentBudget:
    """The parent's budget for large request bodies."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    async def acquire_bytes(self, size: int) -> None:
        def release_unused_bytes(_: object) -> None:
            if not call.cancelled() and call.exception() is None:
                self.release_bytes(size)

        call = asyncio.create_task(self._channel.call(messages.ACQUIRE_BYTES, size))
        try:
            await asyncio.shield(call)
        except asyncio.CancelledError:
            call.add_done_callback(release_unused_bytes)
            raise

    def release_bytes(self, size: int) -> None:
        if size:
            self._channel.notify(messages.RELEASE_BYTES, size)


class ChildGateway(GatewayProcess):
    """For P4 and P5 it is a gateway of its own: it confirms and releases versions by the same quorums."""

    def __init__(self, setup: messages.ChildSetup, channel: Channel) -> None:
        config = msgspec.toml.decode(
            setup.config_toml, type=GatewayConfig, dec_hook=lambda _, path: Path(path)
        )
        self.audit = AuditForwarder(config.name, channel)
        super().__init__(
            Path(setup.config_path),
            config,
            setup.consortium,
            setup.pseudonym_key,
            self.audit,
            ParentBudget(channel),
        )
        self._channel = channel
        self._parent_reload_count = setup.reload_count
        self._connect_deadline = read_clock() + CONNECT_WAIT_S
        EncoderSlots(self.versions, lambda sha256: channel.call(messages.FETCH_MODEL, sha256)).start(
            self.tasks
        )
        self.tasks.run_periodically(self.audit.check_parent, PARENT_CHECK_INTERVAL_S, "check the parent")
        channel.register(messages.EXCHANGE_STATE, self._exchange_state)
        channel.register(messages.RELEASE_CONNECTIONS, lambda _: self.server.release_connections())
        channel.register(messages.COLLECT_METRICS, lambda _: asyncio.to_thread(export_metrics, self.registry))
        channel.register(messages.EXPIRE_TOKENS, lambda _: self.named_tokens.expire_copy())

    async def expire_tokens(self) -> None:
        # After this timeout, every copy has expired by itself.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_REVOCATION_DELAY_S):
                await self._channel.call(messages.EXPIRE_TOKENS, Empty())

    async def save_policy_copy(self) -> None:
        try:
            async with asyncio.timeout(COPY_TIMEOUT_S + PARENT_TIMEOUT_S):
                await self._channel.call(messages.SAVE_POLICY_COPY, Empty())
        except TimeoutError:
            raise UnavailableError("the gateway's parent process did not copy the changed policy") from None

    async def copy_removals(self, shard: int) -> None:
        try:
            async with asyncio.timeout(REMOVAL_TIMEOUT_S + PARENT_TIMEOUT_S):
                await self._channel.call(messages.COPY_REMOVALS, shard)
        except TimeoutError:
            raise UnavailableError(_SILENT_PARENT_DETAIL) from None

    async def query_audit(self, query: AuditQuery) -> AuditChunk:
        return await self._channel.call(messages.QUERY_AUDIT, query)

    async def read_figures(self) -> ProcessFigures:
        try:
            async with asyncio.timeout(PARENT_TIMEOUT_S):
                return await self._channel.call(messages.READ_FIGURES, Empty())
        except TimeoutError:
            raise UnavailableError(_SILENT_PARENT_DETAIL) from None

    async def render_metrics(self) -> bytes:
        return await self._channel.call(messages.RENDER_METRICS, Empty())

    def receive_connections(self, handoff: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while descriptors := socket.recv_fds(handoff, 1, 1)[1]:
                self.server.serve_connection(socket.socket(fileno=descriptors[0]))

    def _exchange_state(self, parent: messages.ParentState) -> messages.ChildState:
        self.audit.adopt_state(parent.audit)
        self.audit.forward_records()
        if parent.reload_count != self._parent_reload_count:
            self._parent_reload_count = parent.reload_count
            self.reloader.reload_files()
        if parent.record is not None:
            self.versions.adopt_record(parent.record)
        for site, version in parent.site_versions.items():
            self.versions.report_site_version(site, version)
        return messages.ChildState(
            self.versions.signed_record,
            frozenset(self.versions.encoders),
            read_clock() > self._connect_deadline or self.engine.routes.is_every_site_connected(),
            time.process_time(),
            self.reloader.has_failed,
        )


async def _exit_with_parent(channel: Channel) -> None:
    await channel.closed.wait()
    # No further request could be audited, so none is drained.
    os._exit(1)


async def serve(stop_requested: asyncio.Event) -> None:
    channel_socket, handoff = (socket.socket(fileno=int(argument)) for argument in sys.argv[1:])
    handoff.setblocking(False)
    tasks = TaskSet()
    channel = Channel(tasks)
    tasks.spawn(_exit_with_parent(channel), "exit with the parent")
    await channel.attach_socket(channel_socket)
    async with ChildGateway(await channel.call(messages.GET_SETUP, Empty()), channel) as gateway:
        configure_logging(gateway.audit.process_name)
        loop = asyncio.get_running_loop()
        loop.add_reader(handoff, gateway.receive_connections, handoff)
        await stop_requested.wait()
        loop.remove_reader(handoff)
        # From here on, the parent serves the connections that it fails to pass.
        handoff.shutdown(socket.SHUT_RD)
        gateway.receive_connections(handoff)
        await gateway.stop_serving()
        # The parent holds the records even if it cannot write them yet.
        with contextlib.suppress(OSError):
            await gateway.audit.flush()


if __name__ == "__main__":
    run_service("gateway child", serve)
