"""The listing of a site's records, by shard and then in the order of their last writes."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Method

DEFAULT_LIST_LIMIT = 1_000
MAX_LIST_LIMIT = 10_000


class DocumentListQuery(RequestBody, frozen=True):
    """`cursor` is the previous page's `next_cursor`. With `private_only`, any page may be short or empty."""

    cursor: Annotated[str, Meta(max_length=64)] | None = None
    limit: Annotated[int, Meta(ge=1, le=MAX_LIST_LIMIT)] = DEFAULT_LIST_LIMIT
    private_only: Annotated[bool, gate_field(2)] = False


class ListedDocument(Struct, frozen=True, gc=False):
    id: str
    revision: int
    private: bool


class DocumentPage(Struct, frozen=True):
    """One entry per record, without its further chunks. `next_cursor` is null on the last page."""

    documents: list[ListedDocument]
    next_cursor: str | None


class ShardListRequest(Struct, frozen=True):
    shard: int
    start_row: int
    limit: int
    private_only: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class ShardListReply(Struct, frozen=True):
    """`next_row` is that of the first record beyond the limit, if any.

    Rows are comparable only within one `loss_generation`.
    """

    documents: list[ListedDocument]
    next_row: int | None
    loss_generation: int


LIST_RECORDS = Method("list_records", ShardListRequest, ShardListReply, Caller.OWN_GATEWAY, bulk=True)
