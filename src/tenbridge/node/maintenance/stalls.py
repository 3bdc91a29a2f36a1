"""Finds work that a live node cannot do, so that its peers neither give it that work nor wait for it."""

from collections.abc import Hashable

from tenbridge.encoder.process import ProcessEncoder
from tenbridge.node.builds.backfill import Backfill
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.worker.client import WorkerClient
from tenbridge.service import TaskSet

CHECK_INTERVAL_S = 1.0
# Consecutive checks. A write that meets a stalled leader must still succeed within its timeout of 10 s.
WRITE_STALL_CHECK_COUNT = 5
BUILD_STALL_CHECK_COUNT = 10


class StallMonitor:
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
        self._check_counts: dict[tuple[str, int | str], tuple[Hashable, int]] = {}
        tasks.run_periodically(self._count_waits, CHECK_INTERVAL_S, "detect stalls")

    def is_term_index_stalled(self, replica: ShardReplica) -> bool:
        return self._get_count("terms", replica.shard) >= WRITE_STALL_CHECK_COUNT

    def is_encoder_stalled(self) -> bool:
        return any(
            self._get_count("encoder", each) >= WRITE_STALL_CHECK_COUNT for each in self._slots.encoders
        )

    def is_loading_stalled(self) -> bool:
        models = self._shards.record.models if self._shards.record else ()
        return any(self._get_count("weights", each.sha256) >= BUILD_STALL_CHECK_COUNT for each in models)

    def is_build_stalled(self, sha256: str) -> bool:
        check_count = max(self._get_count("weights", sha256), self._get_count("backfill", sha256))
        return (
            check_count >= BUILD_STALL_CHECK_COUNT
            or self._backfill.is_stalled
            or self._worker.is_stalled
            or self._shards.has_slow_disk
        )

    def _get_count(self, kind: str, subject: int | str) -> int:
        return self._check_counts.get((kind, subject), (None, 0))[1]

    async def _count_waits(self) -> None:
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
