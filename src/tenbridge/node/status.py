"""Reports the status of this node, and of its site by asking all nodes."""

import asyncio
import time
from collections import deque

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.node.builds.backfill import Backfill
from tenbridge.node.builds.embedding import RowEmbedder
from tenbridge.node.builds.segments import IndexMaintenance
from tenbridge.node.maintenance.erasure import ErasureService
from tenbridge.node.maintenance.health import Impairment, NodeHealth
from tenbridge.node.maintenance.placement_reports import PlacementReporter
from tenbridge.node.state.model_relay import ModelRelay
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.operations.metrics import ProcessMonitor
from tenbridge.placement.progress import describe_placement
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.status import (
    GATEWAY_TIMEOUT_S,
    GET_NODE_STATUS,
    GET_SITE_PROGRESS,
    GET_SITE_STATUS,
    SEND_GATEWAY_HEARTBEAT,
    GatewayHeartbeat,
    HeartbeatReply,
    NodeStatus,
    ProgressRequest,
    ReplicaStatus,
    SiteProgress,
    SiteStatus,
)
from tenbridge.rollout.readiness import describe_to_coordinator, summarize_site
from tenbridge.transport.network import IncomingCall, Network, Peer

NODE_TIMEOUT_S = 0.8
RATE_SAMPLE_INTERVAL_S = 1.0
RATE_SAMPLE_COUNT = 30


class StatusService:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        slots: VersionSlots,
        backfill: Backfill,
        embedder: RowEmbedder,
        indexes: IndexMaintenance,
        erasure: ErasureService,
        monitor: ProcessMonitor,
        health: NodeHealth,
        reporter: PlacementReporter,
        relay: ModelRelay,
    ) -> None:
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._slots = slots
        self._backfill = backfill
        self._embedder = embedder
        self._indexes = indexes
        self._health = health
        self._reporter = reporter
        self._relay = relay
        self._erasure = erasure
        self._monitor = monitor
        self._gateways: dict[str, tuple[float, GatewayHeartbeat]] = {}
        self._progress_samples: dict[int, deque[tuple[float, int]]] = {}
        network.register_callback(GET_NODE_STATUS, lambda call, _: call.reply(self._get_node_status()))
        network.register_callback(SEND_GATEWAY_HEARTBEAT, self._handle_heartbeat)
        network.register(GET_SITE_STATUS, self._get_site_status)
        network.register(GET_SITE_PROGRESS, self._get_site_progress)

    def _handle_heartbeat(self, call: IncomingCall, heartbeat: GatewayHeartbeat) -> None:
        self._gateways[call.caller.name] = (read_clock(), heartbeat)
        call.reply(
            HeartbeatReply(self._shards.signed_record, self._relay.offer_models(heartbeat.loaded_digests))
        )

    async def _get_site_progress(self, caller: Identity, request: ProgressRequest) -> SiteProgress:
        status = await self._get_site_status(caller, Empty())
        progress = describe_to_coordinator(
            status.progress, self._shards.policy, request.includes_blocked_members
        )
        return replace(progress, closure_revision=self._shards.policy.closure_revision)

    async def _get_site_status(self, caller: Identity, request: Empty) -> SiteStatus:
        """Health and readiness concern only the replicas that serve: no learner, and no spare."""
        reports = await asyncio.gather(*map(self._request_node_status, self._site.peers))
        nodes = list(filter(None, reports))
        entry, placement = self._site.entry, self._site.placement
        served_shards = {node.name: node.shards for node in entry.nodes if node.shards}
        serving_nodes = [
            replace(node, replicas=[each for each in node.replicas if each.shard in served_shards[node.name]])
            for node in nodes
            if node.name in served_shards
        ]
        status = summarize_site(
            replace(entry, nodes=tuple(node for node in entry.nodes if node.shards)), serving_nodes
        )
        placement_reports = {node.name: node.placement for node in nodes if node.placement}
        is_closed = self._shards.policy.closed_reason is not None
        return replace(
            status,
            nodes=nodes,
            problems=status.problems
            + [
                f"{node.name}: {problem}"
                for node in nodes
                if node.name not in served_shards
                for problem in node.problems
            ],
            placement=describe_placement(placement, placement_reports, is_closed, time.time()),
        )

    async def _request_node_status(self, peer: Peer) -> NodeStatus | None:
        if peer.name == self._name:
            return self._get_node_status()
        try:
            return await peer.call(GET_NODE_STATUS, Empty(), NODE_TIMEOUT_S)
        except TenbridgeError:
            return None

    def _get_node_status(self) -> NodeStatus:
        shards = self._shards
        models = shards.record.models if shards.record else ()
        replicas = list(map(self._get_replica_status, shards.replicas.values()))
        snapshots = {item.shard: shards.replicas[item.shard].rows for item in replicas if item.caught_up}
        self._progress_samples = {
            model.version: self._progress_samples.get(model.version, deque(maxlen=RATE_SAMPLE_COUNT))
            for model in models
        }
        witness = shards.replicas.get(0)
        heartbeats = {
            name: heartbeat
            for name, (heartbeat_time, heartbeat) in self._gateways.items()
            if read_clock() - heartbeat_time < GATEWAY_TIMEOUT_S
        }
        return NodeStatus(
            name=self._name,
            record=shards.signed_record,
            stored_version_count=len(witness.state.control.witness.manifests) if witness else 0,
            is_witness_recovering=bool(
                witness and witness.log.is_caught_up and witness.is_witness_recovering
            ),
            replicas=replicas,
            loaded_versions=[model.version for model in models if model.sha256 in self._slots.encoders],
            indexed_versions=[
                model.version
                for model in models
                if (index := shards.get_index(model.sha256)) is not None and index.is_indexed(snapshots)
            ],
            vector_rates={model.version: self._measure_rate(model.version, replicas) for model in models},
            gateway_models={name: each.loaded_digests for name, each in heartbeats.items()},
            gateway_failures={
                name: each.disk_failure for name, each in heartbeats.items() if each.disk_failure
            },
            problems=self._list_problems(),
            closed_reason=shards.policy.closed_reason,
            policy_revision=shards.policy.revision,
            embedded_row_count=self._embedder.embedded_row_count,
            backbone_row_count=self._embedder.features.computed_row_count,
            lease_lapse_count=sum(replica.log.lease_lapse_count for replica in shards.replicas.values()),
            erasure_overdue_s=self._erasure.overdue_s,
            figures=self._monitor.read_figures(),
            indexing_times={
                model.version: seconds
                for model in models
                if (seconds := self._indexes.estimate_remaining_time(model.sha256)) is not None
            },
            stalls=self._list_stalls(),
            placement=self._reporter.create_report() if self._site.placement.is_moving else None,
            stalled_versions=[each.version for each in models if self._health.is_build_stalled(each.sha256)],
        )

    def _list_stalls(self) -> list[str]:
        stalls, health = [], self._health
        if Impairment.DISK_SLOW in (impairments := health.assess_node()):
            stalls.append("has a disk that is much slower than those of its peers")
        if Impairment.ENCODER_STALLED in impairments:
            stalls.append("has an encoder process that makes no progress")
        replicas = self._shards.replicas.values()
        if shards := [
            each.shard for each in replicas if Impairment.TERMS_STALLED in health.assess_replica(each)
        ]:
            stalls.append(f"cannot extend the term index of shards {shards}; check its disk and its log")
        return stalls

    def _list_problems(self) -> list[str]:
        problems = [problem for problem in (self._backfill.problem, self._erasure.problem) if problem]
        problems += self._shards.generation.problems.values()
        if self._reporter.is_disk_hung():
            problems.append("its disk does not complete a write")
        if (reason := self._shards.policy.closed_reason) is not None:
            problems.append(f"the site refuses searches until `tenbridge policy reopen`, because {reason}")
        for shard, replica in self._shards.replicas.items():
            if reason is not None and replica.log.is_leader and replica.state.recovery.refuses_writes:
                problems.append(f"shard {shard} {replica.state.recovery.describe_refusal()}")
            if replica.get_state() == ReplicaState.OUTDATED:
                problems.append(f"its copy of shard {shard} predates a loss of data; replace this node")
            if replica.state.directory.is_marked_corrupt():
                problems.append(f"the database of shard {shard} is corrupt")
            elif replica.state.directory.has_quarantined_database:
                problems.append(f"the database of shard {shard} was corrupt and awaits a copy from a peer")
        return problems

    def _get_replica_status(self, replica: ShardReplica) -> ReplicaStatus:
        status, state = replica.log.get_status(), replica.get_state()
        directory = replica.state.directory
        is_damaged = directory.is_marked_corrupt() or directory.has_quarantined_database
        tail, generation = replica.unapplied_tail, replica.log.generation
        has_record = replica.record is not None and get_generation(replica.state.applied_term) == generation
        return ReplicaStatus(
            shard=replica.shard,
            state=state,
            configuration=status.configuration,
            is_leader=status.is_leader,
            caught_up=state.is_current,
            awaited_peers=list(status.awaited_peers),
            applied_index=status.applied_index,
            has_history=replica.log.has_history
            and not is_damaged
            and not self._shards.generation.is_outdated,
            generation=generation,
            lacks_committed_entry=replica.lacks_witnessed_entry,
            is_initialized=has_record or tail.record_generation == generation,
            has_lost_data=bool(replica.state.store.loss_generation or tail.loss_index),
            logged_loss_index=tail.loss_index,
            has_term_index=replica.terms.get_view().is_searchable,
            document_count=replica.rows.live_count,
            missing_vector_counts={
                model.version: 0
                if index.is_complete(replica.shard, replica.rows)
                else index.count_missing_rows(replica.shard, replica.rows)
                for model in (replica.record.models if replica.record else ())
                if (index := self._shards.get_index(model.sha256)) is not None
            },
        )

    def _measure_rate(self, version: int, replicas: list[ReplicaStatus]) -> float:
        """Return the recent decrease of the missing vectors per second."""
        now = read_clock()
        missing_count = sum(item.missing_vector_counts.get(version, item.document_count) for item in replicas)
        samples = self._progress_samples[version]
        if samples and missing_count > samples[-1][1]:
            samples.clear()
        if not samples or now - samples[-1][0] >= RATE_SAMPLE_INTERVAL_S:
            samples.append((now, missing_count))
        start_time, start_count = samples[0]
        return (start_count - missing_count) / (now - start_time) if now > start_time else 0.0
