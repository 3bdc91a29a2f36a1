"""What shard 0's earlier policies showed to the members, so that a watch can judge an earlier write."""

from itertools import islice

import msgspec

from tenbridge.protocol.policy import ShareFilter, SitePolicy
from tenbridge.protocol.watches import PastVisibility, Visibility, VisibilityHistory
from tenbridge.storage.document_store import DocumentStore

MIN_FEATURE_LEVEL = 2
MAX_CHANGE_COUNT = 64
# Each scan of a shard carries a member's history.
MAX_MEMBER_BYTES = 256 * 1024

_CHANGE = b"V"  # revision that changed the released fields or share filters -> _Change

_encode = msgspec.msgpack.Encoder().encode


class _Change(msgspec.Struct, array_like=True):
    """The settings that ended at `time_ms`."""

    since_level = MIN_FEATURE_LEVEL

    time_ms: int
    released_fields: frozenset[str]
    share_filters: dict[str, ShareFilter]


def get_visibility(policy: SitePolicy, site: str) -> Visibility:
    return Visibility(policy.released_fields, policy.get_share_filter(site))


def record_policy_change(
    store: DocumentStore, previous: SitePolicy, policy: SitePolicy, time_ms: int
) -> None:
    """`time_ms` is the steady time, or 0 for a change by a restore, which then counts as very old."""
    if store.feature_level < MIN_FEATURE_LEVEL or (
        (previous.released_fields, previous.share_filters) == (policy.released_fields, policy.share_filters)
    ):
        return
    keys = [key for key, _ in store.scan_items(_CHANGE)]
    for key in keys[: 1 - MAX_CHANGE_COUNT]:
        store.write_entry(_CHANGE + key, None)
    change = _Change(time_ms, previous.released_fields, previous.share_filters)
    store.write_entry(_CHANGE + policy.revision.to_bytes(8), _encode(change))


def has_history(store: DocumentStore) -> bool:
    return any(islice(store.scan_entries(_CHANGE), 1))


def read_history(store: DocumentStore, policy: SitePolicy, site: str) -> VisibilityHistory:
    """Return the changes up to `policy` that concerned the member `site`. Thread-safe."""
    history, later, size = [], get_visibility(policy, site), 0
    items, start_time_ms = list(store.scan_items(_CHANGE)), 0
    for key, value in reversed(items):
        change = msgspec.msgpack.decode(value, type=_Change)
        # A complete history starts with the default settings. Others were set before the finalisation.
        has_settings = bool(change.released_fields or change.share_filters)
        start_time_ms = change.time_ms if has_settings or len(items) == MAX_CHANGE_COUNT else 0
        settings = SitePolicy(released_fields=change.released_fields, share_filters=change.share_filters)
        if (revision := int.from_bytes(key)) > policy.revision:
            continue
        if (visibility := get_visibility(settings, site)) != later:
            if (size := size + len(_encode(visibility))) > MAX_MEMBER_BYTES:
                start_time_ms = change.time_ms
                break
            history.append(PastVisibility(later := visibility, revision, change.time_ms))
    return VisibilityHistory(tuple(reversed(history)), start_time_ms)
