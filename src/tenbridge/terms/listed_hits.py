"""Removes from a scan what the earlier pages of its search have listed (journal/search-cursor.md)."""

import base64
import secrets
from collections.abc import Iterable, Mapping
from dataclasses import replace

import numpy as np

from tenbridge._native import id_hashes
from tenbridge.protocol.search import ListedHits
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_hashed_case_ranges, encode_proven_case_ranges, exclude_cases
from tenbridge.terms.row_sets import Snapshots, Steps
from tenbridge.terms.shard_terms import TermView

_SEED = secrets.randbits(64)
_CASES_PER_STEP = 2_048
# Marks an own case that stands for hashes. A gated field would slow the encoding of every search.
_HASHES_PREFIX = "\0hashes:"


def pack_case_hashes(hashes: Iterable[bytes]) -> tuple[str, bool]:
    """Return one element of `ListedHits.cases` for many results of `hash_text_case`.

    Nodes read it from feature level 2 on.
    """
    return _HASHES_PREFIX + base64.b64encode(b"".join(hashes)).decode(), True


def remove_listed_rows(
    snapshots: Snapshots, views: Mapping[int, TermView], listed: ListedHits, is_grouped: bool
) -> Steps[Snapshots]:
    """With `is_grouped`, a few rows of `listed.cases` may remain, which only their documents reveal."""
    case_ranges: list[bytes] = []
    cases = listed.cases if is_grouped else ()
    for start in range(0, len(cases), _CASES_PER_STEP):
        step_cases = cases[start : start + _CASES_PER_STEP]
        case_ranges.append(encode_proven_case_ranges([each for each, is_own in step_cases if not is_own]))
        packed = [
            each.removeprefix(_HASHES_PREFIX)
            for each, is_own in step_cases
            if is_own and each.startswith(_HASHES_PREFIX)
        ]
        case_ranges.append(encode_hashed_case_ranges(b"".join(map(_decode_hashes, packed))))
        yield
    remainder, all_ranges = {}, b"".join(case_ranges)
    for shard, rows in snapshots.items():
        rows = exclude_cases(views[shard], rows, all_ranges)
        if (rows := remove_hashed_ids(rows, listed.id_hashes, is_grouped)).live_count:
            remainder[shard] = rows
        yield
    return remainder


def remove_hashed_ids(rows: RowSnapshot, hashes: bytes, matches_records: bool) -> RowSnapshot:
    """Reads the id of every live row."""
    liveness = np.frombuffer(bytearray(rows.liveness.data), np.uint8)
    removed_count = id_hashes.clear_rows(
        rows.id_offsets, rows.id_bytes, liveness, rows.row_count, hashes, matches_records, _SEED
    )
    return replace(rows, live_count=rows.live_count - removed_count, liveness=liveness)


def _decode_hashes(text: str) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except ValueError:
        return b""
