"""Combines the hits of several scans of one batch."""

import operator
from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import chain

from msgspec.structs import replace

from tenbridge.index.hits import join_hit_blocks, merge_hit_blocks, select_hits
from tenbridge.node.search.documents import select_documents
from tenbridge.protocol.search import BatchHits, QueryBatch


def join_queries(parts: Sequence[BatchHits]) -> BatchHits:
    """Combine the hits of consecutive queries on the same shards."""
    first = parts[0]
    if len(parts) == 1:
        return first
    return replace(
        first,
        block=join_hit_blocks([part.block for part in parts]),
        documents=_collect_documents(parts),
        identifier_block=first.identifier_block
        and join_hit_blocks([part.identifier_block for part in parts]),
        identifier_counts=tuple(chain(*[part.identifier_counts for part in parts])),
    )


def merge_shards(batch: QueryBatch, parts: Sequence[BatchHits], shard_count: int) -> BatchHits:
    """Combine the hits of the same queries on disjoint shards."""
    first = parts[0]
    if len(parts) == 1:
        return first
    limits = batch.compute_merge_limits(shard_count)
    field_kinds = zip(*[part.field_kinds for part in parts], strict=True)
    hits = replace(
        first,
        block=merge_hit_blocks([part.block for part in parts], limits),
        identifier_block=first.identifier_block
        and merge_hit_blocks([part.identifier_block for part in parts], limits),
        identifier_counts=tuple(map(sum, zip(*[part.identifier_counts for part in parts], strict=True))),
        field_kinds=tuple(reduce(operator.or_, masks) for masks in field_kinds),
        # Only the replicas of shard 0 are certain to have the current policy.
        has_lost_data=any(part.has_lost_data for part in parts),
    )
    if (documents := _collect_documents(parts)) is None:
        return hits

    def find_documents(block: bytes) -> Iterator[tuple[str, bytes]]:
        ids = [document_id for _, document_id, _ in select_hits([block], [max(limits)])[0]]
        return ((document_id, documents[document_id]) for document_id in ids if document_id in documents)

    return replace(hits, documents=select_documents(batch, hits, find_documents))


def _collect_documents(parts: Sequence[BatchHits]) -> dict[str, bytes] | None:
    if parts[0].documents is None:
        return None
    return dict(chain(*[part.documents.items() for part in parts if part.documents]))
