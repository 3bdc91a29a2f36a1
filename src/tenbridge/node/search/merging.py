"""Combines the hits of several scans of one batch."""

import operator
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from itertools import chain

from msgspec.structs import replace

from tenbridge.index.hits import NO_HITS, join_hit_blocks, merge_hit_blocks, select_hits
from tenbridge.node.search.documents import create_reduced_record, select_documents
from tenbridge.protocol.documents import decode_document
from tenbridge.protocol.search import BatchHits, QueryBatch, SubjectMatches
from tenbridge.storage.cases import Group, get_group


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
        has_possible_holders=tuple(chain(*[part.has_possible_holders for part in parts])),
        possible_conditions=_collect_possible_conditions(parts),
        subject_matches=_collect_subject_matches(parts),
    )


def append_empty_queries(hits: BatchHits, query_count: int) -> BatchHits:
    empty_hits = BatchHits(NO_HITS, None, NO_HITS, (0,) if hits.identifier_counts else ())
    empty_hits = replace(empty_hits, has_possible_holders=(False,) if hits.has_possible_holders else ())
    return join_queries([hits, *[empty_hits] * query_count])


def merge_shards(batch: QueryBatch, parts: Sequence[BatchHits], shard_count: int) -> BatchHits:
    """Combine the hits of the same queries on disjoint shards."""
    first = parts[0]
    if len(parts) == 1 or not batch.limits:
        return first
    limits = batch.compute_merge_limits(shard_count)
    # Only the replicas of shard 0 are certain to have the current policy.
    has_lost_data = any(part.has_lost_data for part in parts)
    block = merge_hit_blocks([part.block for part in parts], limits)
    is_plain = batch.options.selection is None and not batch.identifiers
    if is_plain and all(part.documents is None for part in parts):
        return BatchHits(block, has_lost_data=has_lost_data)
    field_kinds = zip(*[part.field_kinds for part in parts], strict=True)
    hits = replace(
        first,
        block=block,
        identifier_block=first.identifier_block
        and merge_hit_blocks([part.identifier_block for part in parts], limits),
        identifier_counts=tuple(map(sum, zip(*[part.identifier_counts for part in parts], strict=True))),
        field_kinds=tuple(reduce(operator.or_, masks) for masks in field_kinds),
        has_possible_holders=tuple(
            map(any, zip(*[part.has_possible_holders for part in parts], strict=True))
        ),
        possible_conditions=_collect_possible_conditions(parts),
        has_lost_data=has_lost_data,
    )
    if matches := _collect_subject_matches(parts):
        rankings = [select_hits([block], limits) for block in (hits.block, hits.identifier_block) if block]
        ids = {hit[1] for ranking in chain(*rankings) for hit in ranking}
        hits = replace(hits, subject_matches={each: matches[each] for each in ids & matches.keys()})
    if (documents := _collect_documents(parts)) is None:
        return hits

    def find_documents(block: bytes) -> Iterator[tuple[str, bytes]]:
        ids = [document_id for _, document_id, _ in select_hits([block], [max(limits)])[0]]
        records = ((document_id, documents[document_id]) for document_id in ids if document_id in documents)
        selection = batch.options.selection
        return _strip_repeated_cases(records) if selection and selection.group_by_case else records

    return replace(hits, documents=select_documents(batch, hits, find_documents))


def _strip_repeated_cases(records: Iterable[tuple[str, bytes]]) -> Iterator[tuple[str, bytes]]:
    """Reduce each further hit of a case to its `case_id`, by which the gateway drops it."""
    groups: set[Group | None] = set()
    for document_id, record in records:
        group = get_group(decode_document(record))
        if group is not None and group in groups:
            record = create_reduced_record(group)
        groups.add(group)
        yield document_id, record


def _collect_possible_conditions(parts: Sequence[BatchHits]) -> tuple[int, ...]:
    return tuple(sorted({index for part in parts for index in part.possible_conditions}))


def _collect_subject_matches(parts: Sequence[BatchHits]) -> dict[str, SubjectMatches] | None:
    return dict(chain(*[part.subject_matches.items() for part in parts if part.subject_matches])) or None


def _collect_documents(parts: Sequence[BatchHits]) -> dict[str, bytes] | None:
    if all(part.documents is None for part in parts):
        return None
    return dict(chain(*[part.documents.items() for part in parts if part.documents]))
