"""A gateway's parent process: what it does for the whole gateway, besides serving requests."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec
from prometheus_client import Gauge, generate_latest

from tenbridge.audit.copying import AuditCopier
from tenbridge.audit.log import AuditLog, FlushError
from tenbridge.config import Consortium, GatewayConfig, encode_config
from tenbridge.errors import UnavailableError
from tenbridge.gateway.application import GatewayProcess
from tenbridge.gateway.authentication import MAX_REVOCATION_DELAY_S
from tenbridge.gateway.feature_level import start_software_reports
from tenbridge.gateway.models import ModelSlots
from tenbridge.gateway.processes import messages
from tenbridge.gateway.processes.metrics import MetricSum, export_metrics, sum_metrics
from tenbridge.gateway.processes.pool import (
    SAMPLE_INTERVAL_S,
    ChildProcess,
    ProcessPool,
    compute_process_count,
)
from tenbridge.gateway.removal_witness import RemovalWitness
from tenbridge.gateway.restart_tokens import start_token_exchanges
from tenbridge.gateway.site_id import SiteIdWitness
from tenbridge.gateway.watches.poller import WatchPoller
from tenbridge.gateway.watches.webhook import WebhookSender
from tenbridge.gateway.witnesses import PolicyWitness, PositionWitness
from tenbridge.gateway.writes.bodies import LARGE_BUDGET_BYTES, ByteBudget
from tenbridge.operations.metrics import ProcessMonitor
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.method import Empty
from tenbridge.protocol.status import ProcessFigures
from tenbridge.service import TaskSet
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.models import select_member_sources

# By this time, the copy of the tokens in a silent child has expired by itself.
CHILD_TIMEOUT_S = MAX_REVOCATION_DELAY_S


class ParentGateway(GatewayProcess):
    def __init__(
        self, config_path: Path, config: GatewayConfig, consortium: Consortium, level_file: FeatureLevelFile
    ) -> None:
        self.audit = AuditLog(config)
        self._pseudonym_key = config.pseudonym_key or secrets.token_hex()
        self._large_budget = ByteBudget(LARGE_BUDGET_BYTES)
        super().__init__(config_path, config, consortium, self._pseudonym_key, self.audit, self._large_budget)
        self._config_path = config_path
        self._monitor = ProcessMonitor(
            config.data_directory, level_file, self.network, self.reloader, self.audit
        )
        # The last known counters of the children that have ended. Without them, a sum would decrease.
        self._ended_metrics: list[messages.MetricFamily] = []
        self._ended_cpu_s = 0.0
        process_count = compute_process_count(config, consortium, len(os.sched_getaffinity(0)))
        self.pool = ProcessPool(process_count, self.server, self.tasks, self._serve_child, self._record_exit)
        Gauge(
            "tenbridge_serving_processes", "Processes that receive connections", registry=self.registry
        ).set_function(lambda: 1 + len(self.pool.active_children))
        self._slots = ModelSlots(
            config.data_directory,
            self.site,
            self.versions,
            self._is_loaded_by_children,
            lambda: select_member_sources(self.network),
        )
        self._slots.start(self.tasks)
        AuditCopier(self.audit, self.site, self.tasks)
        start_software_reports(self.site, level_file, self.tasks)
        start_token_exchanges(self.site, config.name, self.tasks)
        SiteIdWitness(config.data_directory, self.site, self.tasks)
        self._policy_witness = PolicyWitness(config.data_directory, self.site, self.tasks)
        positions = PositionWitness(config.data_directory, self.site, self._policy_witness, self.tasks)
        self._removal_witness = RemovalWitness(
            config.data_directory,
            self.site,
            positions.get_positions,
            self._policy_witness.is_site_closed,
            self.tasks,
        )
        webhook = WebhookSender(config.webhook, self.site, self.registry, self.tasks)
        WatchPoller(self.network, self.versions, webhook, self.tasks)

    async def save_policy_copy(self) -> None:
        await self._policy_witness.save_copy()

    async def copy_removals(self, shard: int) -> None:
        await self._removal_witness.copy_removals(shard)

    async def expire_tokens(self) -> None:
        self.named_tokens.expire_copy()
        await self._call_children(lambda child: child.channel.call(messages.EXPIRE_TOKENS, Empty()))

    async def query_audit(self, query: AuditQuery) -> AuditChunk:
        # A child sends its records ahead of its state.
        await self._call_children(self._exchange_state)
        return await self.audit.read_chunk(query)

    async def read_figures(self) -> ProcessFigures:
        figures, states = self._monitor.read_figures(), [child.state for child in self.pool.children]
        return msgspec.structs.replace(
            figures,
            cpu_seconds=figures.cpu_seconds + self._ended_cpu_s + sum(each.process_cpu_s for each in states),
            reload_failed=figures.reload_failed or any(each.reload_failed for each in states),
        )

    async def render_metrics(self) -> bytes:
        async def collect_metrics(child: ChildProcess) -> None:
            if child.is_available:
                child.metrics = await child.channel.call(messages.COLLECT_METRICS, Empty())

        await self._call_children(collect_metrics)
        families = await asyncio.to_thread(export_metrics, self.registry)
        families += self._ended_metrics + [each for child in self.pool.children for each in child.metrics]
        return await asyncio.to_thread(generate_latest, MetricSum(families))

    async def _call_children(self, call_child: Callable[[ChildProcess], Awaitable[object]]) -> None:
        async def try_call(child: ChildProcess) -> None:
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(call_child(child), CHILD_TIMEOUT_S)

        await asyncio.gather(*(try_call(child) for child in self.pool.children if child.is_ready))

    def _is_loaded_by_children(self, sha256: str) -> bool:
        return all(sha256 in child.state.loaded_digests for child in self.pool.children if child.is_ready)

    def _serve_child(self, child: ChildProcess, tasks: TaskSet) -> None:
        async def acquire_bytes(size: int) -> None:
            await self._large_budget.acquire_bytes(size)
            child.large_body_bytes += size

        def release_bytes(size: int) -> None:
            child.large_body_bytes -= size
            self._large_budget.release_bytes(size)

        channel = child.channel
        channel.register(messages.ACQUIRE_BYTES, acquire_bytes)
        channel.register(messages.RELEASE_BYTES, release_bytes)
        channel.register(messages.GET_SETUP, lambda _: self._create_setup())
        channel.register_callback(messages.APPEND_AUDIT, lambda records, _: self._append_audit(records))
        channel.register_callback(messages.FLUSH_AUDIT, self._flush_audit)
        channel.register(messages.QUERY_AUDIT, self.query_audit)
        channel.register(messages.FETCH_MODEL, self._slots.fetch_model)
        channel.register(messages.READ_FIGURES, lambda _: self.read_figures())
        channel.register(messages.RENDER_METRICS, lambda _: self.render_metrics())
        channel.register(messages.SAVE_POLICY_COPY, lambda _: self.save_policy_copy())
        channel.register(messages.COPY_REMOVALS, self.copy_removals)
        channel.register(messages.EXPIRE_TOKENS, lambda _: self.expire_tokens())
        tasks.run_periodically(
            partial(self._exchange_state, child), SAMPLE_INTERVAL_S, "exchange state with a child"
        )

    def _record_exit(self, child: ChildProcess) -> None:
        self._large_budget.release_bytes(child.large_body_bytes)
        self._ended_metrics = sum_metrics(self._ended_metrics + child.metrics)
        self._ended_cpu_s += child.state.process_cpu_s
        if child.is_ready and child.process.returncode != 0:
            self.audit.record_event("child_crash", None, None, exit_code=child.process.returncode)

    def _create_setup(self) -> messages.ChildSetup:
        config, consortium = self.reloader.get_effective_files()
        return messages.ChildSetup(
            str(self._config_path),
            encode_config(config),
            consortium,
            self._pseudonym_key,
            self.reloader.reload_count,
        )

    def _append_audit(self, records: messages.AuditRecords) -> None:
        self.audit.append_records(records.content, records.record_count, records.refused_count)

    def _flush_audit(
        self, records: messages.AuditRecords, send_reply: Callable[[messages.AuditState], None]
    ) -> None:
        def report_result(error: FlushError) -> None:
            failure = None if error is None else self.audit.write_failure or type(error).__name__
            send_reply(messages.AuditState(failure, self.audit.pending_bytes, self.audit.record_delay_s))

        self._append_audit(records)
        self.audit.start_flush(report_result)

    async def _exchange_state(self, child: ChildProcess) -> None:
        versions = self.versions
        audit_state = messages.AuditState(
            self.audit.write_failure, self.audit.pending_bytes, self.audit.record_delay_s
        )
        own_state = messages.ParentState(
            versions.signed_record, versions.site_versions, audit_state, self.reloader.reload_count
        )
        try:
            state = child.state = await child.channel.call(messages.EXCHANGE_STATE, own_state)
        except UnavailableError:
            return
        child.report_age_s = 0.0
        child.is_ready |= state.is_connected and state.loaded_digests >= versions.encoders.keys()
        if state.record is not None:
            versions.adopt_record(state.record)
