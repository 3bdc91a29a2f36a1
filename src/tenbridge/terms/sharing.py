"""Decides which rows pass a member's share filter. A search, watch or access request starts from those."""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache
from typing import TypeVar

import msgspec
import numpy as np

from tenbridge._native import terms as native
from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.index.bitmaps import Bitmap, count_set_bits
from tenbridge.protocol.admin_api import ShareFilters, encode_share_filters
from tenbridge.protocol.documents import Document
from tenbridge.protocol.filter_keys import METADATA_PREFIX, SITE_KEY
from tenbridge.protocol.policy import ShareFilter
from tenbridge.storage.rows import RowSnapshot, set_bit_range
from tenbridge.terms.conditions import remove_inexact_ranges
from tenbridge.terms.filters import encode_filter
from tenbridge.terms.release import release_document
from tenbridge.terms.segment import PendingRows, Segment
from tenbridge.terms.shard_terms import Part, TermView

T = TypeVar("T")

# Nodes announce the policy to each other twice a second.
MAX_SHARE_FILTER_BYTES = 128 * 1024
# More than one per member. A cache that exceeds it holds the filters of earlier policies, and is cleared.
MAX_CACHED_FILTERS = 128

_encode = msgspec.msgpack.Encoder().encode


def check_share_filters(share_filters: ShareFilters) -> None:
    """Raise InvalidRequestError unless every node can store and evaluate `share_filters`."""
    texts = encode_share_filters(share_filters)
    if (size := len(_encode(texts))) > MAX_SHARE_FILTER_BYTES:
        raise LimitExceededError(
            f"share_filters has {size} bytes, above the limit of {MAX_SHARE_FILTER_BYTES}"
        )
    for site, share_filter in texts.items():
        try:
            if any(SITE_KEY in msgspec.json.decode(text) for text in share_filter):
                raise InvalidRequestError(
                    f"write the metadata field {SITE_KEY} as {METADATA_PREFIX}{SITE_KEY}"
                )
            _encode_clauses(share_filter)
            _encode(share_filters[site])
        except InvalidRequestError as error:
            raise type(error)(f"share_filters[{site!r}]: {error.detail}") from error
        except OverflowError as error:
            raise LimitExceededError(
                f"share_filters[{site!r}] has an integer of more than 64 bits"
            ) from error


def select_shared_rows(rows: RowSnapshot, view: TermView, share_filter: ShareFilter) -> RowSnapshot:
    """Return those of `rows` that pass `share_filter`. Blocks for `count_unmatched_bytes`. Thread-safe.

    Parts are immutable, so each is matched once per filter, and a write costs only its own rows.
    """
    if not share_filter:
        return rows
    if (cached := view.shared_rows.get(share_filter)) is not None and cached[0] is rows:
        return cached[1]
    liveness = np.zeros((view.parts[-1].stop >> 3) + 1 if view.parts else 1, np.uint8)
    for part in view.parts:
        if (bitmap := part.share_matches.get(share_filter)) is None:
            bitmap = _match_segment(part.get_segment(), share_filter)
            _limit_cache(part.share_matches)[share_filter] = bitmap
        liveness[part.start >> 3 :][: len(bitmap)] |= bitmap
    byte_count = (rows.row_count + 7) >> 3
    liveness[:byte_count] &= rows.liveness[:byte_count]
    shared_rows = replace(rows, live_count=count_set_bits(liveness, 0, rows.row_count), liveness=liveness)
    _limit_cache(view.shared_rows)[share_filter] = rows, shared_rows
    return shared_rows


def count_unmatched_bytes(view: TermView, share_filter: ShareFilter) -> int:
    """Return the size of the parts that `select_shared_rows` must read."""
    return sum([_get_size(part) for part in view.parts if share_filter not in part.share_matches])


def match_metadata(metadata_list: Sequence[bytes], share_filter: ShareFilter) -> list[bool]:
    """Return whether each JSON object passes. They are indexed, so the result is that of a search."""
    if not metadata_list or not share_filter:
        return [True] * len(metadata_list)
    # The identifiers of the other fields could take milliseconds per document.
    field_names = _list_field_names(share_filter)
    records = [_encode(release_document(Document("", "", each), field_names)) for each in metadata_list]
    part = PendingRows(0, len(records), 0, lambda: (range(len(records)), records))
    bitmap = _match_segment(part.get_segment(), share_filter)
    return list(map(bool, np.unpackbits(bitmap, count=len(records), bitorder="little")))


def _match_segment(segment: Segment, share_filter: ShareFilter) -> Bitmap:
    """Return the bytes of the shard's bitmap that cover the segment's rows."""
    start, stop = segment.start >> 3, (segment.stop + 7) >> 3
    bitmap = np.zeros(stop, np.uint8)
    set_bit_range(bitmap, segment.start, segment.stop)
    for clause in _encode_clauses(share_filter, segment.is_outdated):
        if (selection := native.select_rows((segment.content,), clause, bitmap, segment.stop, None)) is None:
            return np.zeros(stop - start, np.uint8)
        bitmap = np.frombuffer(selection[0], np.uint8)
    return bitmap[start:stop].copy()


@lru_cache(maxsize=MAX_CACHED_FILTERS)
def _list_field_names(share_filter: ShareFilter) -> frozenset[str]:
    return frozenset(
        key.removeprefix(METADATA_PREFIX) for each in share_filter for key in msgspec.json.decode(each)
    )


@lru_cache(maxsize=MAX_CACHED_FILTERS)
def _encode_clauses(share_filter: ShareFilter, is_outdated: bool = False) -> tuple[bytes, ...]:
    clauses = [clause for each in share_filter for clause in encode_filter(msgspec.json.decode(each))]
    return tuple(clauses if is_outdated else map(remove_inexact_ranges, clauses))


def _limit_cache(cache: dict[ShareFilter, T]) -> dict[ShareFilter, T]:
    if len(cache) >= MAX_CACHED_FILTERS:
        cache.clear()
    return cache


def _get_size(part: Part) -> int:
    return len(part.content) if isinstance(part, Segment) else part.byte_count
