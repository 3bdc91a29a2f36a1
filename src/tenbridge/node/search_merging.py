"""Merges the batches that arrive together, so that they share one plan, one scan and one hedge."""

import asyncio
from collections.abc import Callable, Hashable, Iterator
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from tenbridge.errors import TenbridgeError
from tenbridge.index.hits import clear_hit_rows, encode_query_count, list_query_offsets, select_hits
from tenbridge.protocol.documents import EncodedDocument, read_document_id
from tenbridge.protocol.search import MAX_BATCH_ROWS, QueryBatch, ShardRequest
from tenbridge.transport.network import IncomingCall

# Bounds the size of a peer's reply, as `MAX_BATCH_HITS` does for one gateway.
MAX_MERGED_HITS = 4_000


class Member(NamedTuple):
    call: IncomingCall
    request: ShardRequest


class MergedSearch:
    """`request` holds the queries of all members, and after them the members' identifier rows."""

    __slots__ = ("members", "request")

    def __init__(self, members: list[Member]) -> None:
        self.members = members
        self.request = members[0].request
        if len(members) > 1:
            self.request = replace(
                self.request, batch=_merge_batches([each.request.batch for each in members])
            )

    @property
    def deadline(self) -> float:
        return max([call.deadline for call, _ in self.members])

    @property
    def is_abandoned(self) -> bool:
        return all(call.is_abandoned for call, _ in self.members)

    def fail(self, error: TenbridgeError) -> None:
        for call, _ in self.members:
            call.fail(error)

    def watch_cancellation(self, cancel: Callable[[], None]) -> None:
        """Call `cancel` when the last member's caller stops waiting."""
        open_count = 0

        def count_cancellation() -> None:
            nonlocal open_count
            open_count -= 1
            if not open_count:
                cancel()

        for call, _ in self.members:
            if call.is_open:
                open_count += 1
                call.on_cancel = count_cancellation

    def split_result(
        self, block: bytes, documents: list[EncodedDocument], own_site: str
    ) -> Iterator[tuple[Member, bytes, list[EncodedDocument]]]:
        """Yield each member's hits and the documents of those hits. Only `own_site` gets row numbers."""
        cleared_block = block if self.request.is_own_site or not block else clear_hit_rows(block)
        if len(self.members) == 1 or not block:
            for member in self.members:
                yield member, block if member.call.caller.site == own_site else cleared_block, documents
            return
        offsets = list_query_offsets(block)
        documents_by_id = {read_document_id(document): document for document in documents}
        query_start, identifier_start = 0, self.request.batch.query_count
        for member in self.members:
            batch = member.request.batch
            identifier_count = len(batch.identifiers)
            query_stop = query_start + len(batch.limits) - identifier_count
            source = block if member.call.caller.site == own_site else cleared_block
            part = encode_query_count(len(batch.limits)) + source[offsets[query_start] : offsets[query_stop]]
            query_start = query_stop
            if identifier_count:
                part += source[offsets[identifier_start] : offsets[identifier_start + identifier_count]]
                identifier_start += identifier_count
            if documents_by_id:
                ids = {hit[1] for hits in select_hits([part], batch.limits) for hit in hits}
                documents = [documents_by_id[each] for each in ids & documents_by_id.keys()]
            yield member, part, documents


class SearchMerger:
    """Calls `start_search` at the end of the event-loop turn, unless every request may wait longer."""

    def __init__(self, start_search: Callable[[MergedSearch], None]) -> None:
        self._start_search = start_search
        self._members: dict[Hashable, list[Member]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_request(self, call: IncomingCall, request: ShardRequest, max_wait_s: float = 0.0) -> None:
        batch, options = request.batch, request.batch.options
        row_count = len(batch.limits)
        if options.exact or options.selection is not None or 2 * len(batch.identifiers) > row_count:
            self._start_search(MergedSearch([Member(call, request)]))
            return
        if max_wait_s:
            if not self._members:
                self._timer = asyncio.get_running_loop().call_later(max_wait_s, self._start_searches)
        elif not self._members or self._timer is not None:
            if self._timer is not None:
                self._timer.cancel()
                self._timer = None
            asyncio.get_running_loop().call_soon(self._start_searches)
        # With the row size in the key, a malformed batch cannot shift the rows of the others.
        row_size = len(batch.vectors) / row_count if row_count else None
        key = (
            batch.version,
            batch.sha256,
            row_size,
            len(request.shards),
            request.is_own_site,
            request.omits_documents,
            request.policy_revision,
        )
        self._members.setdefault(key, []).append(Member(call, request))

    def _start_searches(self) -> None:
        groups, self._members, self._timer = self._members, {}, None
        for group in groups.values():
            members: list[Member] = []
            row_count = hit_count = 0
            for member in group:
                if not member.call.is_open:
                    continue
                limits = member.request.batch.limits
                row_count, hit_count = row_count + len(limits), hit_count + sum(limits)
                if members and (row_count > MAX_BATCH_ROWS or hit_count > MAX_MERGED_HITS):
                    self._start_search(MergedSearch(members))
                    members, row_count, hit_count = [], len(limits), sum(limits)
                members.append(member)
            if members:
                self._start_search(MergedSearch(members))


def _merge_batches(batches: list[QueryBatch]) -> QueryBatch:
    first = batches[0]
    if not first.limits:
        return first
    row_size = len(first.vectors) // len(first.limits)
    vectors, limits, identifier_vectors, identifier_limits = [], [], [], []
    for batch in batches:
        if batch.identifiers:
            count = batch.query_count
            vectors.append(batch.vectors[: count * row_size])
            limits.append(batch.limits[:count])
            identifier_vectors.append(batch.vectors[count * row_size :])
            identifier_limits.append(batch.limits[count:])
        else:
            vectors.append(batch.vectors)
            limits.append(batch.limits)
    return replace(
        first,
        vectors=b"".join(vectors + identifier_vectors),
        limits=tuple(chain(*limits, *identifier_limits)),
        identifiers=tuple(chain(*[batch.identifiers for batch in batches])),
    )
