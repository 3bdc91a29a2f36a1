"""Finds the shared documents with a true `metadata.private`, which releases before 0.2.0 accepted."""

from msgspec import Struct

from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Caller, Method


class LegacyFlagRequest(Struct, frozen=True):
    since_level = 2

    shard: int
    start_row: int


class LegacyFlagReply(Struct, frozen=True):
    """`documents` fit into one put. `next_row` is the `start_row` of the next page, if there is one."""

    since_level = 2

    documents: list[Document]
    revisions: list[int]
    next_row: int | None


LIST_LEGACY_FLAGS = Method(
    "list_legacy_flags", LegacyFlagRequest, LegacyFlagReply, Caller.OWN_GATEWAY, bulk=True, since_level=2
)
