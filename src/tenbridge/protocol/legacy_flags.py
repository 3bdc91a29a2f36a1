"""Hides the shared documents with a true `metadata.private`, which releases before 0.2.0 accepted."""

from msgspec import Struct

from tenbridge.protocol.method import Caller, Method


class LegacyFlagRequest(Struct, frozen=True):
    since_level = 2

    shard: int
    start_row: int


class LegacyFlagReply(Struct, frozen=True):
    """`next_row` is the `start_row` of the next page, if there is one."""

    since_level = 2

    document_count: int
    next_row: int | None


APPLY_LEGACY_FLAGS = Method(
    "apply_legacy_flags", LegacyFlagRequest, LegacyFlagReply, Caller.OWN_GATEWAY, since_level=2
)
