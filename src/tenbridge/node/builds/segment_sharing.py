"""Lets nodes with equal shards build an index's first segment once, and copy its file.

That segment holds nearly all rows of a new version. The last of these nodes whose machine is not slow builds
it. Any node that gets no usable copy builds its own, so a failure costs only time. A node that gains shards
appends their part of a voter's first segment to its own. Measurements are in journal/site-profile.md and
journal/replica-copies.md.
"""

import asyncio
import logging
import math
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from tenbridge.background_budget import COPY_WEIGHT, TaskPacer
from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, VersionNotReadyError
from tenbridge.files import sync_path, write_incrementally
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.index.jobs import IndexJob
from tenbridge.index.segment import SegmentHeader, get_segment_path
from tenbridge.index.segment_shards import open_segment_for_shards
from tenbridge.index.version_index import VersionIndex
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.method import Identity
from tenbridge.protocol.segments import (
    LIST_SEGMENTS,
    READ_SEGMENT,
    SegmentChunk,
    SegmentExtent,
    SegmentList,
    SegmentRequest,
)
from tenbridge.storage.rows import RowSnapshot
from tenbridge.transport.network import Network, Peer

logger = logging.getLogger(__name__)

# A smaller segment is built sooner than a peer could start on it.
MIN_SHARED_ROWS = 20_000
PEER_TIMEOUT_S = 4.0
POLL_INTERVAL_S = 0.25
# Well below MAX_LAG_S, so that a silent peer does not hide the build of another.
LATE_CHECK_TIMEOUT_S = 1.0
# How long the building node may lag behind this one in the backfill, or this one behind it in the log.
MAX_LAG_S = 5.0
# A peer's build may take this many times the usual cost, which allows for a worker that yields to searches.
MAX_WAIT_S_PER_ROW = 20 * 30e-6
MIN_WAIT_S = 120.0


class SegmentSharing:
    """`erased_row_counts` holds each shard's number of dead rows at the start of the last erasure pass."""

    def __init__(self, network: Network, shards: LocalShards, directory: Path, pacer: TaskPacer) -> None:
        self.erased_row_counts: dict[int, int] = {}
        self.is_build_stalled: Callable[[str], bool] = lambda sha256: False
        self.is_machine_slow: Callable[[], bool] = lambda: False
        self._shards = shards
        self._directory = directory
        self._pacer = pacer
        self._build_counts: Counter[str] = Counter()
        # The indexes whose running builds began while the machine was slow.
        self._slow_digests: set[str] = set()
        # The indexes whose first segment a peer began before this node had all vectors.
        self._late_digests: set[str] = set()
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        network.register(READ_SEGMENT, self._read_chunk)
        network.register(LIST_SEGMENTS, self._list_segments)

    @contextmanager
    def announce_build(self, sha256: str) -> Iterator[None]:
        if self._is_slow(sha256):
            self._slow_digests.add(sha256)
        self._build_counts[sha256] += 1
        try:
            yield
        finally:
            self._build_counts -= Counter([sha256])
            self._slow_digests &= self._build_counts.keys()
            self._late_digests.discard(sha256)

    async def yield_to_builder(self, sha256: str) -> bool:
        """Return whether an equal peer has begun its segment. This node then ranks as a slow builder."""
        for peer in self.list_equal_peers():
            with suppress(TenbridgeError):
                reply = await peer.call(LIST_SEGMENTS, self.create_request(sha256), LATE_CHECK_TIMEOUT_S)
                if reply.is_building or (reply.extents and not self.list_extents(sha256)):
                    self._late_digests.add(sha256)
                    return True
        return False

    def create_request(self, sha256: str) -> SegmentRequest:
        return SegmentRequest(sha256, 0, self._get_generations(self._shards.replicas))

    def list_extents(self, sha256: str) -> list[SegmentExtent]:
        index = self._shards.get_index(sha256)
        return [] if index is None else list(map(describe_segment, index.segment_headers))

    def is_preferred_builder(self, peer: Peer, sha256: str, is_peer_slow: bool) -> bool:
        """Return whether this node may wait for `peer`. The order is total, so no waits form a cycle."""
        names = [each.name for each in self._site.peers]
        if peer.name not in names or self._name not in names:
            return False
        own_rank = not self._is_slow(sha256), names.index(self._name)
        return (not is_peer_slow, names.index(peer.name)) > own_rank

    def _is_slow(self, sha256: str) -> bool:
        """The value is constant during a build, so that no peer abandons one that is nearly complete."""
        if sha256 in self._build_counts:
            return sha256 in self._slow_digests
        return sha256 in self._late_digests or self.is_machine_slow()

    def list_equal_peers(self) -> list[Peer]:
        """Return the other nodes with this one's shards, the last first."""
        sources = self._list_sources(set(self._shards.replicas), timeout_s=math.inf)
        return [peer for peer, timeout_s in sources if timeout_s]

    def list_new_shards(self, index: VersionIndex) -> list[int]:
        """Return the shards that are moving to this node, and are in no segment yet."""
        node = self._site.placement.get_node(self._name)
        shards = (self._shards.replicas.keys() & node.target_shards).difference(node.shards) if node else ()
        return sorted(shard for shard in shards if not index.has_segment(shard))

    def plan_copy(self, index: VersionIndex, new_shards: list[int]) -> IndexJob | None:
        """Return a job for those of `new_shards` that one voter serves, unless they have few rows.

        A voter that hosts more shards may have just gained these, and then lacks them in its first segment.
        """
        replicas = self._shards.replicas
        for node in sorted(self._site.placement.nodes, key=lambda node: len(node.hosted_shards)):
            snapshots = {shard: replicas[shard].rows for shard in new_shards if shard in node.shards}
            if sum(rows.row_count for rows in snapshots.values()) >= MIN_SHARED_ROWS:
                return index.plan_new_shards(snapshots)
        return None

    async def copy_segment(self, sha256: str, job: IndexJob) -> bool:
        """Return whether a peer's file is now the output of `job`."""
        path = get_segment_path(self._directory / sha256, job.level)
        ranges = [item for item in job.ranges if item.stop > item.start]
        row_count = sum(item.stop for item in ranges)
        if any(item.start for item in ranges) or row_count < MIN_SHARED_ROWS or path.exists():
            return False
        shards = {item.shard for item in ranges}
        request = SegmentRequest(sha256, 0, self._get_generations(shards))
        temporary_path = job.output_path.with_suffix(".copy.tmp")
        for peer, timeout_s in self._list_sources(shards, MIN_WAIT_S + row_count * MAX_WAIT_S_PER_ROW):
            try:
                if await self._wait_for_segment(peer, request, timeout_s):
                    await self.download_segment(peer, request, temporary_path)
                    header = await asyncio.to_thread(_adapt_segment, temporary_path, job)
                    if await self._check_header(header, job, shards):
                        temporary_path.replace(job.output_path)
                        logger.info("copied the first segment of sha256=%s from %s", sha256, peer.name)
                        return True
                    logger.info(
                        "the segment of sha256=%s at %s does not fit this node's rows", sha256, peer.name
                    )
            except (TenbridgeError, OSError) as error:
                logger.info("could not copy a segment of sha256=%s from %s: %s", sha256, peer.name, error)
            finally:
                await asyncio.to_thread(temporary_path.unlink, missing_ok=True)
        return False

    def _list_sources(self, shards: set[int], timeout_s: float) -> list[tuple[Peer, float]]:
        """Return the peers to ask for `shards`, each with the longest time to wait for its build."""
        placement, replicas = self._site.placement, self._shards.replicas
        is_incoming = shards.isdisjoint(replica.shard for replica in self._shards.serving_replicas)
        has_all_rows = shards >= {shard for shard, replica in replicas.items() if replica.rows.row_count}
        voters, equal_nodes = [], []
        for peer in reversed(self._site.peers):
            if peer.name == self._name:
                continue
            if is_incoming and all(peer.name in replicas[shard].members for shard in shards):
                voters.append(peer)
            if has_all_rows and set(placement.get_hosted_shards(peer.name)) == replicas.keys():
                equal_nodes.append((peer, timeout_s))
        if voters:
            # Each source has its own budget, so the new replicas of a shard start at different voters.
            offset = sum(name < self._name for name in placement.list_learners(min(shards))) % len(voters)
            voters = voters[offset:] + voters[:offset]
        voters.sort(key=lambda peer: len(placement.get_hosted_shards(peer.name)))
        return [(peer, 0.0) for peer in voters] + equal_nodes

    def _get_generations(self, shards: Iterable[int]) -> dict[int, int]:
        return {shard: self._shards.get_generation(shard) for shard in shards}

    async def _wait_for_segment(self, peer: Peer, request: SegmentRequest, timeout_s: float) -> bool:
        start_time = building_time = read_clock()
        while True:
            # A peer that is starting, or has not opened the index yet, gets the same time as one that lags.
            chunk = SegmentChunk(b"", is_building=False)
            with suppress(TenbridgeError):
                chunk = await peer.call(READ_SEGMENT, request, PEER_TIMEOUT_S)
            if chunk.content:
                return True
            now = read_clock()
            building_time = now if chunk.is_building else building_time
            is_late = now - start_time >= timeout_s or now - building_time > MAX_LAG_S
            is_preferred = self.is_preferred_builder(peer, request.sha256, chunk.is_slow)
            if is_late or not is_preferred or request.sha256 not in self._shards.indexes:
                return False
            await asyncio.sleep(POLL_INTERVAL_S)

    async def download_segment(self, peer: Peer, request: SegmentRequest, path: Path) -> None:
        path.touch(0o600)
        with path.open("wb") as file:
            while True:
                chunk = await peer.call(READ_SEGMENT, replace(request, offset=file.tell()), PEER_TIMEOUT_S)
                if not chunk.content:
                    break
                await asyncio.to_thread(write_incrementally, file, chunk.content)
                await self._pace_chunk(len(chunk.content), chunk.total_bytes)
        await asyncio.to_thread(sync_path, path)

    async def _check_header(self, header: SegmentHeader, job: IndexJob, shards: set[int]) -> bool:
        """The segment must hold no row that this node has erased, and reflect no put that it has not applied.

        It would omit the row that such a put replaces. Rows die in log order, so counts suffice.
        """
        replicas, starts = self._shards.replicas, {item.shard: item.start for item in job.ranges}
        if header.dimension != job.dimension or header.starts != starts or header.stops == starts:
            return False
        deadline = read_clock() + MAX_LAG_S
        while any(_is_behind(replicas[shard].rows, header, shard) for shard in shards):
            if read_clock() > deadline:
                return False
            await asyncio.sleep(POLL_INTERVAL_S)
        return all(
            header.stops[shard] - header.stored_counts[shard] >= self.erased_row_counts.get(shard, 0)
            for shard in shards
        )

    def _require_index(self, request: SegmentRequest) -> None:
        has_same_rows = request.generations.items() <= self._get_generations(self._shards.replicas).items()
        if not has_same_rows or request.sha256 not in self._shards.indexes:
            raise VersionNotReadyError(
                f"this node has no index for sha256={request.sha256} in generations={request.generations}"
            )

    def _is_building(self, sha256: str) -> bool:
        return sha256 in self._build_counts and not self.is_build_stalled(sha256)

    async def _list_segments(self, caller: Identity, request: SegmentRequest) -> SegmentList:
        self._require_index(request)
        sha256 = request.sha256
        return SegmentList(self.list_extents(sha256), self._is_building(sha256), self._is_slow(sha256))

    async def _read_chunk(self, caller: Identity, request: SegmentRequest) -> SegmentChunk:
        self._require_index(request)
        is_building = self._is_building(request.sha256)
        path = get_segment_path(self._directory / request.sha256, request.level)
        content, total_bytes = await asyncio.to_thread(_read_file_range, path, request.offset)
        if content:
            await self._pace_chunk(len(content), total_bytes)
        return SegmentChunk(content, is_building, total_bytes, self._is_slow(request.sha256))

    async def _pace_chunk(self, byte_count: int, total_bytes: int) -> None:
        await self._pacer.pace_step(round(COPY_WEIGHT * byte_count), byte_count / total_bytes)


def describe_segment(header: SegmentHeader) -> SegmentExtent:
    return SegmentExtent(header.starts, header.stops, header.stored_counts, header.is_outdated)


def _adapt_segment(path: Path, job: IndexJob) -> SegmentHeader:
    """A file that the peer has replaced during the download fails its checksum, with CorruptionError."""
    omitted_shards = {item.shard: item.start for item in job.ranges if item.stop == item.start}
    return open_segment_for_shards(path, [item.shard for item in job.ranges], omitted_shards).header


def _is_behind(rows: RowSnapshot, header: SegmentHeader, shard: int) -> bool:
    """A merge reflects puts beyond its own rows."""
    stop = header.stops[shard]
    return rows.row_count < stop or count_set_bits(rows.liveness, 0, stop) > header.stored_counts[shard]


def _read_file_range(path: Path, offset: int) -> tuple[bytes, int]:
    """Return the chunk at `offset`, and the size of the file."""
    try:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(TRANSFER_CHUNK_BYTES), file.seek(0, os.SEEK_END)
    except FileNotFoundError:
        return b"", 0
