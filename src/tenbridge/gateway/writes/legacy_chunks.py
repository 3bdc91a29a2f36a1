"""Deletes the legacy chunks `ID#N` of the records that one request has replaced or deleted.

They are in other shards than their record, so this follows the record's own log entry. The links of
`storage/chunk_links.py` say which records need it.
"""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Protocol

import msgspec

from tenbridge.errors import ConflictError
from tenbridge.gateway.removal_witness import RemovalCopier
from tenbridge.gateway.writes.bodies import WriteRequest
from tenbridge.gateway.writes.pipeline import gather_calls
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.protocol.chunk_ids import UNMARKED_CHUNKS_HEADER, get_parent_id, has_chunk_number_and_case
from tenbridge.protocol.documents import (
    DELETE_LEGACY_CHUNKS,
    FIND_CHUNK_IDS,
    LINK_CHUNKS,
    READ_DOCUMENTS,
    Document,
    LegacyDeletionRequest,
    LinkRequest,
    LookupRequest,
    compute_shard,
    hash_document_id,
)
from tenbridge.protocol.method import Method, ReplyT, RequestT


class LeaderCaller(Protocol):
    async def __call__(self, shard: int, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT: ...


async def find_marked_chunk_ids(
    call_leader: LeaderCaller, shard_count: int, record_ids: list[str]
) -> list[str]:
    """Return the ids of the legacy chunks of `record_ids`."""
    return await _find_chunk_ids(call_leader, shard_count, record_ids, lambda each: bool(each.is_chunk))


def _may_be_unmarked_chunk(document: Document) -> bool:
    return document.is_chunk is None and has_chunk_number_and_case(
        document.id, msgspec.json.decode(document.metadata).get("case_id")
    )


async def _find_chunk_ids(
    call_leader: LeaderCaller,
    shard_count: int,
    record_ids: list[str],
    is_selected: Callable[[Document], bool],
) -> list[str]:
    calls = (_find_in_shard(call_leader, shard, record_ids, is_selected) for shard in range(shard_count))
    return [each for chunk_ids in await asyncio.gather(*calls) for each in chunk_ids]


async def _find_in_shard(
    call_leader: LeaderCaller, shard: int, record_ids: list[str], is_selected: Callable[[Document], bool]
) -> list[str]:
    candidate_ids = await call_leader(shard, FIND_CHUNK_IDS, LookupRequest(shard, record_ids))
    chunk_ids: list[str] = []
    for start in range(0, len(candidate_ids), MAX_LOOKUP_IDS):
        unread_ids = candidate_ids[start : start + MAX_LOOKUP_IDS]
        while unread_ids:
            reply = await call_leader(shard, READ_DOCUMENTS, LookupRequest(shard, unread_ids))
            chunk_ids += [each.id for each in reply.documents if is_selected(each)]
            unread_ids = reply.unread_ids
    return chunk_ids


class LegacyChunkCleanup:
    def __init__(
        self, call_leader: LeaderCaller, shard_count: int, write: WriteRequest, copy_removals: RemovalCopier
    ) -> None:
        self._call_leader = call_leader
        self._copy_removals = copy_removals
        self._shard_count = shard_count
        self._write = write
        self._chunk_counts: dict[str, int] = {}
        self._saved_ids_by_parent: defaultdict[str, set[str]] = defaultdict(set)

    async def link_chunks(self, documents: Iterable[Document]) -> None:
        """Call it before saving `documents`. The legacy chunks among them outlast this request's cleanup."""
        parent_ids = set()
        for document in documents:
            if document.is_chunk and (parent_id := get_parent_id(document.id)):
                parent_ids.add(parent_id)
                self._saved_ids_by_parent[parent_id].add(document.id)
        await self._change_links(parent_ids, is_linked=True)

    def add_records(self, chunk_counts: Mapping[str, int]) -> None:
        """Each record keeps its legacy chunks up to its count, which includes the first chunk."""
        self._chunk_counts |= chunk_counts

    async def delete_chunks(self) -> None:
        """A retry gets the same ids from its shards, and so derives the same idempotency keys.

        Raise ConflictError at the end if a document remains that may be an unmarked chunk.
        """
        unmarked_ids: list[str] = []
        ids, origin = sorted(self._chunk_counts), self._write.create_origin(self._shard_count)
        for start in range(0, len(ids), MAX_LOOKUP_IDS):
            chunk_counts = {each: self._chunk_counts[each] for each in ids[start : start + MAX_LOOKUP_IDS]}
            except_ids: defaultdict[int, list[str]] = defaultdict(list)
            for parent_id in chunk_counts:
                for chunk_id in self._saved_ids_by_parent.get(parent_id, ()):
                    except_ids[compute_shard(chunk_id, self._shard_count)].append(chunk_id)
            # No chunk of the pipeline has a number of this size.
            number = int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(chunk_counts)).digest())
            requests = (
                LegacyDeletionRequest(
                    shard, self._write.derive_key(shard, number), chunk_counts, except_ids[shard], origin
                )
                for shard in range(self._shard_count)
            )
            await self._call_shards(DELETE_LEGACY_CHUNKS, {each.shard: each for each in requests})
            await gather_calls(map(self._copy_removals, range(self._shard_count)))
            whole_ids = [each for each, chunk_count in chunk_counts.items() if chunk_count == 1]
            found_ids = await _find_chunk_ids(
                self._call_leader, self._shard_count, whole_ids, _may_be_unmarked_chunk
            )
            unmarked_ids += found_ids
            # Their links stay, so that the next write reports them too.
            await self._change_links(
                set(whole_ids).difference(map(get_parent_id, found_ids)), is_linked=False
            )
        if unmarked_ids and not self._write.keeps_unmarked_chunks:
            raise ConflictError(
                f"the write is applied, but {len(unmarked_ids)} documents such as id={unmarked_ids[0]!r} "
                "remain, and may be chunks that release 0.1.0 stored for its records. Delete them if they "
                f"are; otherwise save them again, or send `{UNMARKED_CHUNKS_HEADER}: keep`",
                unmarked_ids=sorted(unmarked_ids)[:MAX_LOOKUP_IDS],
            )

    async def _change_links(self, ids: Iterable[str], *, is_linked: bool) -> None:
        requests: dict[int, LinkRequest] = {}
        for record_id in ids:
            shard = compute_shard(record_id, self._shard_count)
            request = requests.setdefault(shard, LinkRequest(shard, [], is_linked))
            request.digests.append(hash_document_id(record_id.encode()))
        await self._call_shards(LINK_CHUNKS, requests)

    async def _call_shards(self, method: Method[RequestT, ReplyT], requests: Mapping[int, RequestT]) -> None:
        await gather_calls(self._call_leader(shard, method, request) for shard, request in requests.items())
