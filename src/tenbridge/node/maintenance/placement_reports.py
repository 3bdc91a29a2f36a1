"""Reports how far each of a node's replicas is from serving. `placement/planning.py` acts on it."""

import asyncio
from collections.abc import Callable, Mapping

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.files import is_disk_stalled
from tenbridge.node.maintenance.erasure import ErasureService
from tenbridge.node.maintenance.hosting import ShardHosting
from tenbridge.node.search.readiness import has_term_backlog
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.placement.planning import list_settled_voters
from tenbridge.protocol.method import Empty
from tenbridge.protocol.placement import READ_PLACEMENT_REPORT, MoveStage, PlacementReport, ReplicaReport
from tenbridge.protocol.versions import ModelReference
from tenbridge.service import TaskSet
from tenbridge.transport.network import IncomingCall, Network

# A fraction of 0 would read as that of release 0.2.0, which reports no progress of a build.
MIN_REPORTED_FRACTION = 1e-9


class PlacementReporter:
    def __init__(
        self,
        network: Network,
        hosting: ShardHosting,
        shards: LocalShards,
        slots: VersionSlots,
        control: SiteControl,
        activities: Mapping[str, Callable[[], bool]],
        erasure: ErasureService,
        tasks: TaskSet,
    ) -> None:
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._hosting = hosting
        self._shards = shards
        self._slots = slots
        self._control = control
        self._activities = activities
        self._erasure = erasure
        self._tasks = tasks
        self._archive_copy: asyncio.Task[None] | None = None
        network.register_callback(READ_PLACEMENT_REPORT, self._send_report)

    def is_disk_hung(self) -> bool:
        """A spare has no log, and hangs when it saves the placement that gives it shards."""
        logs = [replica.log for replica in self._shards.replicas.values()]
        return is_disk_stalled() or any(log.core.is_write_hung(read_clock()) for log in logs)

    def _send_report(self, call: IncomingCall, request: Empty) -> None:
        """The planner counts a node without a report as silent, so a spare takes over from a hung disk."""
        if self.is_disk_hung():
            raise UnavailableError(f"the disk of {self._name} does not complete a write")
        call.reply(self.create_report())

    def create_report(self) -> PlacementReport:
        """A voter does not wait for the node's learners, so the nodes that gain shards copy concurrently."""
        reports: dict[int, ReplicaReport] = {}
        for replicas in (self._shards.replicas.values(), self._shards.serving_replicas):
            snapshots = {replica.shard: replica.rows for replica in replicas}
            digests = {
                sha256 for sha256, index in self._shards.indexes.items() if index.is_indexed(snapshots)
            }
            reports |= {replica.shard: self._describe_replica(replica, digests) for replica in replicas}
        return PlacementReport(
            self._site.placement.revision,
            reports,
            bool(self._hosting.leftover_shards),
            next((name for name, is_running in self._activities.items() if is_running()), None),
            self._erasure.is_requested(),
        )

    def _describe_replica(self, replica: ShardReplica, indexed_digests: set[str]) -> ReplicaReport:
        record = self._shards.record
        if record is None or replica.record is None or not replica.get_state().is_current:
            return ReplicaReport("documents", replica.log.transfers.download_fraction or 0.0)
        stages = [
            self._find_stage(replica, model, model.sha256 in indexed_digests) for model in record.models
        ]
        voters = list_settled_voters(replica.log.configuration) if replica.log.is_leader else None
        (stage, fraction), (building_stage, building_fraction) = stages[0], stages[-1]
        if stage == "ready" and record.building is not None:
            fraction = max(building_fraction, MIN_REPORTED_FRACTION) if building_stage == "vectors" else 1.0
        return ReplicaReport(stage, fraction, is_built=building_stage == "ready", voters=voters)

    def _find_stage(
        self, replica: ShardReplica, model: ModelReference, is_indexed: bool
    ) -> tuple[MoveStage, float]:
        index, rows, terms = self._shards.get_index(model.sha256), replica.rows, replica.terms.get_view()
        if index is None:
            return "vectors", 0.0
        if not index.is_complete(replica.shard, rows):
            return "vectors", 1 - index.count_missing_rows(replica.shard, rows) / max(rows.live_count, 1)
        # All voters of a shard can be exchanged within seconds, and a search first indexes the pending rows.
        is_learner = replica not in self._shards.serving_replicas
        if not terms.is_searchable or (is_learner and has_term_backlog([terms])):
            return "terms", max(1 - terms.pending_row_count / max(rows.row_count, 1), 0.0)
        if not is_indexed:
            return "segments", 0.0
        if model.sha256 not in self._slots.encoders or (replica.shard == 0 and not self._copy_archive()):
            return "models", 0.0
        return "ready", 0.0

    def _copy_archive(self) -> bool:
        """Return whether this node votes, or has tried to fetch every model. Some may be lost everywhere."""
        if self._name in self._site.placement.list_voters(0):
            return True
        if self._archive_copy is None:
            self._archive_copy = self._tasks.spawn(self._control.maintain_archive(), "copy the model archive")
        return self._archive_copy.done()
