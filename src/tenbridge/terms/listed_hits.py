"""Removes from a scan what the earlier pages of its search have listed (journal/search-cursor.md)."""

import secrets
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tenbridge._native import id_hashes
from tenbridge.protocol.search import ListedHits
from tenbridge.terms.conditions import encode_proven_case_ranges, exclude_cases
from tenbridge.terms.row_sets import Snapshots, Steps
from tenbridge.terms.shard_terms import TermView

_SEED = secrets.randbits(64)
_CASES_PER_STEP = 256


def remove_listed_rows(
    snapshots: Snapshots, views: Mapping[int, TermView], listed: ListedHits, is_grouped: bool
) -> Steps[Snapshots]:
    """With `is_grouped`, a few rows of `listed.cases` may remain, which only their documents reveal."""
    case_ranges = b""
    case_ids = [case_id for case_id, is_own_case in listed.cases if is_grouped and not is_own_case]
    for start in range(0, len(case_ids), _CASES_PER_STEP):
        case_ranges += encode_proven_case_ranges(case_ids[start : start + _CASES_PER_STEP])
        yield
    remainder = {}
    for shard, rows in snapshots.items():
        rows = exclude_cases(views[shard], rows, case_ranges)
        liveness = np.frombuffer(bytearray(rows.liveness.data), np.uint8)
        listed_count = id_hashes.clear_rows(
            rows.id_offsets, rows.id_bytes, liveness, rows.row_count, listed.id_hashes, is_grouped, _SEED
        )
        if listed_count < rows.live_count:
            remainder[shard] = replace(rows, live_count=rows.live_count - listed_count, liveness=liveness)
        yield
    return remainder
