"""The node's health: the work that it cannot do although it runs.

Leadership, builds and status all read it, so peers neither give the node that work nor wait for it.
"""

from collections.abc import Hashable
from enum import Flag, auto

from tenbridge.encoder.process import ProcessEncoder
from tenbridge.node.builds.backfill import Backfill
from tenbridge.node.state.backlog import BacklogMonitor
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.worker.client import WorkerClient
from tenbridge.service import TaskSet

CHECK_INTERVAL_S = 1.0
# Consecutive checks. A write that meets a stalled leader must still succeed within its timeout of 10 s.
WRITE_STALL_CHECK_COUNT = 5
BUILD_STALL_CHECK_COUNT = 10


class Impairment(Flag):
    # The log's disk has lagged behind a majority's: repeatedly in any shard, or once in this one.
    DISK_SLOW = auto()
    DISK_LAGGED = auto()
    # The disk keeps the backlog of the term indexes near its limit.
    DISK_BOUND = auto()
    DATABASE_CORRUPT = auto()
    ENCODER_MISSING = auto()
    ENCODER_STALLED = auto()
    # A leader's writes would lack the building version's vectors, so no peer's build would stay complete.
    WEIGHTS_STALLED = auto()
    TERMS_MISSING = auto()
    TERMS_STALLED = auto()
    BACKFILL_STALLED = auto()
    # Just after its database is opened, a leader's puts are barriers, which await an absent replica's lease.
    RECENTLY_OPENED = auto()


# A preferred leader with one of these does not ask for its shard.
BLOCKS_LEADERSHIP = ~Impairment.BACKFILL_STALLED
# A follower with one of these is the last choice as a successor. The log itself acts on disk lag.
BLOCKS_SUCCESSION = BLOCKS_LEADERSHIP & ~(Impairment.DISK_SLOW | Impairment.DISK_LAGGED)
# A leader with one of these resigns.
BLOCKS_WRITES = BLOCKS_SUCCESSION & ~Impairment.RECENTLY_OPENED
# Peers do not wait for the build of a node with one of these.
BLOCKS_BUILD = Impairment.DISK_SLOW | Impairment.WEIGHTS_STALLED | Impairment.BACKFILL_STALLED


def _combine_impairments(conditions: dict[Impairment, bool]) -> Impairment:
    return Impairment(sum(impairment.value for impairment, is_present in conditions.items() if is_present))


class NodeHealth:
    """Counts the consecutive checks in which each wait was seen, so a pause of the process is no stall."""

    def __init__(
        self,
        shards: LocalShards,
        slots: VersionSlots,
        backfill: Backfill,
        worker: WorkerClient,
        tasks: TaskSet,
    ) -> None:
        self._shards = shards
        self._slots = slots
        self._backfill = backfill
        self._worker = worker
        self._backlog = BacklogMonitor(shards)
        self._check_counts: dict[tuple[str, int | str], tuple[Hashable, int]] = {}
        tasks.run_periodically(self._take_sample, CHECK_INTERVAL_S, "check the node's health")

    def assess_node(self, sha256: str | None = None) -> Impairment:
        """Return what affects all shards. With `sha256`, the stalls of other models are left out."""
        models = self._shards.record.models if self._shards.record else ()
        digests = [model.sha256 for model in models] if sha256 is None else [sha256]

        def is_stalled(kind: str, check_count: int) -> bool:
            return any(self._get_count(kind, digest) >= check_count for digest in digests)

        return _combine_impairments(
            {
                Impairment.DISK_SLOW: any(each.log.has_slow_disk for each in self._shards.replicas.values()),
                Impairment.DISK_BOUND: self._backlog.is_disk_bound,
                Impairment.ENCODER_STALLED: is_stalled("encoder", WRITE_STALL_CHECK_COUNT),
                Impairment.WEIGHTS_STALLED: is_stalled("weights", BUILD_STALL_CHECK_COUNT),
                Impairment.BACKFILL_STALLED: is_stalled("backfill", BUILD_STALL_CHECK_COUNT)
                or self._backfill.is_stalled
                or self._worker.is_stalled,
            }
        )

    def assess_replica(self, replica: ShardReplica) -> Impairment:
        """Include `assess_node`. Before the site's first model, no replica misses an encoder."""
        record = replica.record
        return self.assess_node() | _combine_impairments(
            {
                Impairment.DISK_LAGGED: replica.log.has_recent_disk_lag,
                Impairment.RECENTLY_OPENED: replica.state.hidden_records.has_unknown_ids(),
                Impairment.DATABASE_CORRUPT: replica.state.directory.is_marked_corrupt(),
                Impairment.ENCODER_MISSING: record is not None
                and record.active.sha256 not in self._slots.encoders,
                Impairment.TERMS_MISSING: not replica.terms.get_view().is_searchable,
                Impairment.TERMS_STALLED: self._get_count("terms", replica.shard) >= WRITE_STALL_CHECK_COUNT,
            }
        )

    def is_build_stalled(self, sha256: str) -> bool:
        return bool(self.assess_node(sha256) & BLOCKS_BUILD)

    def _get_count(self, kind: str, subject: int | str) -> int:
        return self._check_counts.get((kind, subject), (None, 0))[1]

    async def _take_sample(self) -> None:
        self._backlog.take_sample()
        previous_counts, self._check_counts = self._check_counts, {}
        for key, progress in self._list_waits().items():
            previous_progress, count = previous_counts.get(key, (progress, 0))
            self._check_counts[key] = (progress, count + 1 if progress == previous_progress else 1)

    def _list_waits(self) -> dict[tuple[str, int | str], Hashable]:
        """Map each current wait to a value that changes whenever the awaited work makes progress."""
        waits: dict[tuple[str, int | str], Hashable] = {
            ("terms", shard): replica.terms.get_view().pending_parts[0].start
            for shard, replica in self._shards.replicas.items()
            if replica.terms.is_falling_behind()
        }
        for model in self._shards.record.models if self._shards.record else ():
            if (encoder := self._slots.encoders.get(model.sha256)) is None:
                waits["weights", model.sha256] = None
            elif (
                isinstance(encoder, ProcessEncoder) and (cpu_s := encoder.read_busy_cpu_seconds()) is not None
            ):
                waits["encoder", model.sha256] = cpu_s
            if self._backfill.problem is not None:
                waits["backfill", model.sha256] = None
        return waits
