"""Keeps a copy of each unarchived file of this process's audit log at one other node of the site.

That includes the files that a node has recovered for other processes.

A new block is sent to the holder of its file before the responses that it releases, but they do not wait for
the copy. A periodic sync closes gaps, replaces a holder that has failed, and releases surplus copies.
"""

import asyncio
import hashlib
import logging
import math
import socket
import zlib
from contextlib import suppress
from pathlib import Path

from tenbridge.audit.chain import (
    ARCHIVED_SUFFIX,
    WrittenBlock,
    list_files,
    read_file_id,
)
from tenbridge.audit.copy_store import find_lost_files, get_file_name
from tenbridge.audit.log import AuditLog
from tenbridge.audit.retention import is_deleted_by_retention
from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError, TenbridgeError, UnavailableError, UnsupportedMethodError
from tenbridge.protocol import audit_copies as methods
from tenbridge.protocol.audit_copies import ORIGIN_SEPARATOR, CopyList, CopyPart, CopyRelease
from tenbridge.protocol.method import Empty
from tenbridge.service import TaskSet
from tenbridge.transport.network import Peer, SiteClient

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 0.5
SYNC_INTERVAL_S = 5.0
CALL_TIMEOUT_S = 2.0
# With `CHECK_INTERVAL_S` and the transfer of the current file, a failed holder is replaced within 3 s.
CHECK_TIMEOUT_S = 1.5
RELEASE_TIMEOUT_S = 10.0
# How long a query waits for the recovery of lost files. It must end before a gateway's read of a node.
RECOVERY_WAIT_S, RECOVERY_POLL_INTERVAL_S = 5.0, 0.05
# A silent node's complete copies count for this long, so that its restart causes no transfer of old files.
MAX_HOLDER_SILENCE_S = 300.0
# A transfer's size, and the pause after it. Together they allow 50 MB/s.
PART_BYTES, PART_PAUSE_S = 1 << 20, 0.02
# On a slow link, parts shrink until one fits in its timeout.
MIN_PART_BYTES = 1 << 14


class AuditCopier:
    def __init__(self, audit: AuditLog, site: SiteClient, tasks: TaskSet) -> None:
        self._directory, self._name, self._site = audit.directory, audit.process_name, site
        self._audit = audit
        # The node that gets new blocks, and the last one that it has confirmed.
        self._holder: Peer | None = None
        self._confirmed_block: WrittenBlock | None = None
        # The blocks that are written while a new holder gets the earlier ones.
        self._backlog: list[WrittenBlock] | None = None
        self._listings: dict[Peer, tuple[float, CopyList]] = {}
        self._ranked_peers: list[Peer] = []
        self._part_bytes = PART_BYTES
        self._sync_time = -math.inf
        self._wake_event = asyncio.Event()
        # By node that has answered: the ids of its copies with blocks that this process has lost.
        self._lost_ids: dict[str, set[str]] = {}
        # The start of the last complete listing.
        self._listing_time = -math.inf
        # The nodes that may hold all of an earlier log.
        self._possible_holders = {peer.name for peer in site.peers if audit.has_new_chain} - {self._name}
        audit.on_block, audit.describe_recovery = self._send_block, self._describe_recovery
        tasks.run_periodically(self._check_copies, CHECK_INTERVAL_S, "copy the audit log", self._wake_event)

    def _send_block(self, block: WrittenBlock) -> None:
        # A congested connection drops the parts of a large block, so the copy is checked at once.
        if self._sync_time == -math.inf or len(block.content) > PART_BYTES:
            self._wake_event.set()
        if self._backlog is not None:
            self._backlog.append(block)
        elif self._holder is not None:
            for start in range(0, len(block.content), PART_BYTES):
                part = CopyPart(
                    block.file_id, block.offset + start, block.content[start : start + PART_BYTES]
                )
                self._holder.notify(methods.STREAM_AUDIT_BLOCK, part)

    async def _describe_recovery(self) -> str | None:
        """Return None once the nodes serve every record that this process has lost."""
        start_time, min_listing_time = read_clock(), -math.inf
        if self._list_unasked_nodes():
            min_listing_time, self._sync_time = start_time, -math.inf
            self._wake_event.set()
        while self._listing_time <= min_listing_time or any(self._lost_ids.values()):
            if read_clock() >= start_time + RECOVERY_WAIT_S:
                return "the nodes may hold records that it has lost, and do not serve them yet; try again"
            await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)
        names = ", ".join(self._list_unasked_nodes())
        return f"it started without a log, and cannot ask {names} for an earlier one" if names else None

    def _list_unasked_nodes(self) -> list[str]:
        names = self._possible_holders - self._lost_ids.keys()
        return [peer.name for peer in self._site.peers if peer.name in names]

    async def _check_copies(self) -> None:
        if (block := self._audit.last_block) is None:
            return
        if (holder := self._holder) is not None and block is not self._confirmed_block:
            try:
                size = await holder.call(
                    methods.SYNC_AUDIT_COPY, CopyPart(block.file_id, 0, b""), CHECK_TIMEOUT_S
                )
            except TenbridgeError:
                # A listing would wait for the failed node again.
                await self._start_stream([peer for peer in self._ranked_peers if peer is not holder])
                if self._holder is not None:
                    self._confirmed_block = block
                    return
                size = 0
            self._holder, self._confirmed_block = holder if size >= block.end_offset else None, block
        if self._holder is None or read_clock() >= self._sync_time + SYNC_INTERVAL_S:
            await self._sync_copies(block)

    async def _sync_copies(self, streamed_block: WrittenBlock) -> None:
        self._ranked_peers = peers = await self._list_copies()
        if not peers:
            self._holder = None
            return
        listings: dict[Peer | None, CopyList] = {peer: self._listings[peer][1] for peer in peers}
        listing = listings.get(self._holder) if self._holder in self._site.serving_peers else None
        if (
            listing is None
            or listing.sizes.get(streamed_block.file_id, 0) < streamed_block.end_offset
            or streamed_block.file_id in listing.exposed_ids
        ):
            await self._start_stream(peers)
        live_block = self._audit.last_block or streamed_block
        held_ids = {file_id for listing in listings.values() for file_id in listing.sizes}
        sizes = await asyncio.to_thread(_measure_final_files, self._directory, live_block.path)
        # Lost files come first, because their records are not served until then.
        for file_id in [*(held_ids - sizes.keys()), *sorted(sizes, reverse=True)]:
            if read_clock() >= self._sync_time + SYNC_INTERVAL_S:
                return
            if file_id == live_block.file_id:
                holder = self._holder
            else:
                holder = (
                    await self._complete_copy(peers, file_id, sizes[file_id]) if file_id in sizes else None
                )
            if holder is not None or (file_id not in sizes and file_id != live_block.file_id):
                await self._release_copies(file_id, [peer for peer in peers if peer is not holder])
        if self._holder is None:
            raise UnavailableError("no other node takes a copy of the audit log")

    async def _list_copies(self) -> list[Peer]:
        """Return the nodes that have answered, the best holder first."""
        self._sync_time = now = read_clock()
        peers = [peer for peer in self._site.peers if peer.name != self._name]

        async def call_node(peer: Peer) -> None:
            try:
                listing = await peer.call(methods.LIST_AUDIT_COPIES, Empty(), CALL_TIMEOUT_S)
            except UnsupportedMethodError:
                # A node of the previous release serves no copies.
                self._lost_ids[peer.name] = set()
            except TenbridgeError:
                return
            else:
                self._listings[peer] = now, listing
                self._lost_ids[peer.name] = await asyncio.to_thread(
                    _find_lost_ids, self._directory, listing.sizes
                )

        def rank_node(peer: Peer) -> tuple[bool, bool, int]:
            is_same_host = self._listings[peer][1].host_name == socket.gethostname()
            return (
                peer not in self._site.serving_peers,
                is_same_host,
                compute_ring_distance(self._name, peer.name),
            )

        await asyncio.gather(*map(call_node, peers))
        self._lost_ids = {
            peer.name: self._lost_ids[peer.name] for peer in peers if peer.name in self._lost_ids
        }
        self._listing_time = now
        self._listings = {
            peer: each
            for peer, each in self._listings.items()
            if peer in peers and now - each[0] < MAX_HOLDER_SILENCE_S
        }
        return sorted((peer for peer, each in self._listings.items() if each[0] == now), key=rank_node)

    async def _start_stream(self, peers: list[Peer]) -> None:
        self._holder = None
        for peer in peers:
            if (block := self._audit.last_block) is None:
                return
            backlog: list[WrittenBlock] = []
            self._backlog = backlog
            try:
                if not await self._transfer_file(peer, block.file_id, block.end_offset, pause_s=0):
                    continue
            finally:
                self._backlog = None
            self._holder = peer
            for each in backlog:
                self._send_block(each)
            return

    async def _complete_copy(self, peers: list[Peer], file_id: str, size: int) -> Peer | None:
        """Return a node that has just confirmed a complete copy. A silent one may hold it instead."""
        sizes = {peer: listing.sizes.get(file_id, 0) for peer, (_, listing) in self._listings.items()}
        await self._release_copies(file_id, [peer for peer in peers if sizes[peer] > size])
        holders = [peer for peer in self._site.serving_peers if sizes.get(peer) == size]
        if holders and not set(holders).intersection(peers):
            return None
        for peer in sorted(peers, key=lambda peer: peer not in holders):
            if await self._transfer_file(peer, file_id, size):
                return peer
        return None

    async def _transfer_file(
        self, peer: Peer, file_id: str, size: int, pause_s: float = PART_PAUSE_S
    ) -> bool:
        """Return whether `peer` has the first `size` bytes."""
        listing = self._listings[peer][1]
        offset, is_exposed = listing.sizes.get(file_id, 0), file_id in listing.exposed_ids
        while offset < size or is_exposed:
            byte_count = min(max(size - offset, 0), self._part_bytes)
            content = await asyncio.to_thread(_read_part, self._directory, file_id, offset, byte_count)
            start_time = read_clock()
            try:
                new_offset = await peer.call(
                    methods.EXTEND_AUDIT_COPY, CopyPart(file_id, offset, content), CALL_TIMEOUT_S
                )
            except TenbridgeError as error:
                logger.debug("%s took no copy of the audit log: %s", peer.name, error)
                if isinstance(error, DeadlineExceededError):
                    self._part_bytes = max(self._part_bytes // 4, MIN_PART_BYTES)
                return False
            if read_clock() - start_time < CALL_TIMEOUT_S / 8:
                self._part_bytes = min(2 * self._part_bytes, PART_BYTES)
            if new_offset < offset + byte_count:
                return False
            offset, is_exposed = new_offset, False
            listing.sizes[file_id] = offset
            if offset < size:
                await asyncio.sleep(pause_s)
        return True

    async def _release_copies(self, file_id: str, peers: list[Peer]) -> None:
        for peer in peers:
            if (copy_bytes := self._listings[peer][1].sizes.pop(file_id, None)) is not None:
                release = await asyncio.to_thread(_create_release, self._directory, file_id, copy_bytes)
                with suppress(TenbridgeError):
                    await peer.call(methods.RELEASE_AUDIT_COPY, release, RELEASE_TIMEOUT_S)
                    self._lost_ids[peer.name].discard(file_id)


def compute_ring_distance(owner: str, holder: str) -> int:
    """Each owner prefers its successor on a hash ring, so no node holds the copies of two other nodes."""
    return (zlib.crc32(holder.encode()) - zlib.crc32(owner.encode())) % 2**32


def _measure_final_files(directory: Path, live_path: Path) -> dict[str, int]:
    """Return the sizes of the unarchived files other than `live_path` and its successors, by id."""
    archived_names = {path.stem for path in directory.glob("*" + ARCHIVED_SUFFIX)}
    paths = [path for path in list_files(directory) if path < live_path and path.stem not in archived_names]
    sizes = {file_id: path.stat().st_size for path in paths if (file_id := read_file_id(path))}
    for file_id, path in find_lost_files(directory).items():
        if not path.with_suffix(ARCHIVED_SUFFIX).exists():
            sizes[file_id] = path.stat().st_size
    return sizes


def _read_part(directory: Path, file_id: str, offset: int, byte_count: int) -> bytes:
    """The result is empty if this process lacks the file."""
    if ORIGIN_SEPARATOR in file_id:
        path = find_lost_files(directory).get(file_id)
    elif read_file_id(path := directory / get_file_name(file_id)) != file_id:
        path = None
    if path is None:
        return b""
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(byte_count)


def _find_lost_ids(directory: Path, copy_sizes: dict[str, int]) -> set[str]:
    """Return the ids of the copies that are longer than this process's file, unless it has deleted that."""
    return {
        file_id
        for file_id, size in copy_sizes.items()
        if size and not (_is_expired(directory, file_id) or _read_part(directory, file_id, size - 1, 1))
    }


def _is_expired(directory: Path, file_id: str) -> bool:
    return ORIGIN_SEPARATOR not in file_id and is_deleted_by_retention(directory / get_file_name(file_id))


def _create_release(directory: Path, file_id: str, copy_bytes: int) -> CopyRelease:
    if _is_expired(directory, file_id):
        return CopyRelease(file_id, copy_bytes, None)
    content = _read_part(directory, file_id, 0, copy_bytes)
    return CopyRelease(file_id, len(content), hashlib.sha256(content).digest())
