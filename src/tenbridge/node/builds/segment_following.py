"""Instead of a large job, a node copies the segments of the preferred node with the same shards.

Equal segments give equal plans, so that node runs the job, and this one mirrors its progress meanwhile. After
any failure this node builds its own. Measurements are in journal/migration-time.md.
"""

import asyncio
import logging
import secrets
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from itertools import takewhile

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, TenbridgeError, UnavailableError
from tenbridge.index.jobs import IndexJob, ShardRange
from tenbridge.index.segment import Segment, SegmentHeader
from tenbridge.node.builds.segment_sharing import (
    MAX_LAG_S,
    MAX_WAIT_S_PER_ROW,
    MIN_SHARED_ROWS,
    MIN_WAIT_S,
    PEER_TIMEOUT_S,
    POLL_INTERVAL_S,
    SegmentSharing,
    describe_segment,
)
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.segments import LIST_SEGMENTS, SegmentExtent, SegmentRequest
from tenbridge.transport.network import Peer

logger = logging.getLogger(__name__)

# A paced copy takes about this much less time per row than a build.
MAX_COPIED_ROWS_PER_BUILT_ROW = 16
FAILED_PEER_SKIP_S = 60.0

Copy = tuple[IndexJob, Segment]


class SegmentFollower:
    def __init__(self, shards: LocalShards, sharing: SegmentSharing) -> None:
        self._shards = shards
        self._sharing = sharing
        self._skip_until: dict[str, float] = {}

    @asynccontextmanager
    async def copy_segments(
        self, sha256: str, job: IndexJob, is_cancelled: Callable[[], bool]
    ) -> AsyncIterator[list[Copy]]:
        """Yield what to install, in order, instead of running `job`. No other job of the index may run."""
        jobs: list[IndexJob] = []
        copies: list[Copy] = []
        try:
            for peer in self._sharing.list_equal_peers():
                if not peer.is_connected or read_clock() < self._skip_until.get(peer.name, 0):
                    continue
                try:
                    if (result := await self._follow_peer(peer, sha256, job, is_cancelled, jobs)) is not None:
                        copies = result
                        break
                except (TenbridgeError, OSError) as error:
                    logger.info("could not copy segments of sha256=%s from %s: %s", sha256, peer.name, error)
                    self._skip_until[peer.name] = read_clock() + FAILED_PEER_SKIP_S
            yield copies
        finally:
            for each in jobs:
                await asyncio.to_thread(each.output_path.unlink, missing_ok=True)

    async def _follow_peer(
        self, peer: Peer, sha256: str, job: IndexJob, is_cancelled: Callable[[], bool], jobs: list[IndexJob]
    ) -> list[Copy] | None:
        """Wait until the peer has segments that this node lacks. Each download's job is added to `jobs`.

        Return None if this node is the better builder.
        """
        request = self._sharing.create_request(sha256)
        start_time = building_time = read_clock()
        failed_extent: SegmentExtent | None = None
        while not is_cancelled():
            offer = await peer.call(LIST_SEGMENTS, request, PEER_TIMEOUT_S)
            if not self._sharing.is_preferred_builder(peer, sha256, offer.is_slow):
                return None
            if failed_extent in offer.extents:
                raise UnavailableError("a segment is damaged, or does not fit this node's rows")
            own_extents = self._sharing.list_extents(sha256)
            level, extents, merged_count = select_extents(own_extents, offer.extents)
            copied_count = sum(sum(each.stored_counts.values()) for each in extents)
            lost_count = _count_lost_rows(own_extents, offer.extents)
            is_costly = (
                copied_count > MAX_COPIED_ROWS_PER_BUILT_ROW * job.row_count or lost_count > job.row_count
            )
            if is_costly:
                break
            if extents and lost_count <= MIN_SHARED_ROWS and not any(each.is_outdated for each in extents):
                copies = await self._download_segments(
                    peer, replace(request, level=level), job, extents, jobs
                )
                if merged_count and copies:
                    return [(replace(copies[0][0], merged_count=merged_count), copies[0][1])]
                if copies and _count_lost_rows(own_extents, extents[: len(copies)]) <= MIN_SHARED_ROWS:
                    return copies
                failed_extent = extents[len(copies)] if len(copies) < len(extents) else None
            now = read_clock()
            building_time = now if offer.is_building else building_time
            if (
                now - building_time > MAX_LAG_S
                or now - start_time > MIN_WAIT_S + job.row_count * MAX_WAIT_S_PER_ROW
            ):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        return []

    async def _download_segments(
        self,
        peer: Peer,
        request: SegmentRequest,
        job: IndexJob,
        extents: list[SegmentExtent],
        jobs: list[IndexJob],
    ) -> list[Copy]:
        """Return the copies before the first unusable one. The peer may have replaced that meanwhile."""
        copies = []
        for level, extent in enumerate(extents, request.level):
            ranges = tuple(
                ShardRange(shard, start, extent.stops[shard], b"") for shard, start in extent.starts.items()
            )
            output_name = f"copy-{secrets.token_hex(8)}.tmp"
            jobs.append(
                copy_job := replace(job, level=level, ranges=ranges, output_name=output_name, merged_count=0)
            )
            await self._sharing.download_segment(peer, replace(request, level=level), copy_job.output_path)
            segment = await self._load_segment(request.sha256, copy_job)
            if (
                segment is None
                or describe_segment(segment.header) != extent
                or not await self._check_rows(segment.header)
            ):
                break
            copies.append((copy_job, segment))
        return copies

    async def _load_segment(self, sha256: str, job: IndexJob) -> Segment | None:
        index = self._shards.get_index(sha256)
        try:
            return None if index is None else await asyncio.to_thread(index.load_job_output, job)
        except CorruptionError:
            return None

    async def _check_rows(self, header: SegmentHeader) -> bool:
        """The segment must reflect each delete that this node has erased, and no write that it lacks.

        Rows die in log order, so counts suffice.
        """
        if header.dead_counts.keys() != self._shards.replicas.keys():
            return False
        deadline = read_clock() + MAX_LAG_S
        for shard, dead_count in header.dead_counts.items():
            replica = self._shards.replicas[shard]
            while (rows := replica.rows).row_count < header.stops[shard] or (
                rows.row_count - rows.live_count < dead_count
            ):
                if read_clock() > deadline:
                    return False
                await asyncio.sleep(POLL_INTERVAL_S)
        erased_counts = self._sharing.erased_row_counts
        return all(count >= erased_counts.get(shard, 0) for shard, count in header.dead_counts.items())


def select_extents(
    own_extents: list[SegmentExtent], peer_extents: list[SegmentExtent]
) -> tuple[int, list[SegmentExtent], int]:
    """Return the first level that differs, the peer's segments to copy, and how many own ones they merge.

    A count of 0 means that they replace all segments from that level on.
    """
    level = len(
        list(takewhile(lambda pair: pair[0] == pair[1], zip(own_extents, peer_extents, strict=False)))
    )
    own_stops, extents = [each.stops for each in own_extents[level:]], peer_extents[level:]
    if extents and extents[0].stops in own_stops:
        return level, extents[:1], own_stops.index(extents[0].stops) + 1
    return level, extents, 0


def _count_lost_rows(own_extents: list[SegmentExtent], new_extents: list[SegmentExtent]) -> int:
    """Return the rows that would return to the tail if `new_extents` ended the index."""
    own_stops, new_stops = (each[-1].stops if each else {} for each in (own_extents, new_extents))
    return sum(max(stop - new_stops.get(shard, 0), 0) for shard, stop in own_stops.items())
