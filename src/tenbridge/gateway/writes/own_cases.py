"""Refuses a case deletion that may mean either a case, or the split row without a case that has its id."""

import asyncio
from collections import defaultdict
from typing import Protocol

from tenbridge.errors import ConflictError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_parent_id
from tenbridge.protocol.documents import (
    LIST_CASE_DOCUMENTS,
    READ_DOCUMENTS,
    CaseListRequest,
    LookupRequest,
    compute_shard,
)
from tenbridge.protocol.method import Method, ReplyT, RequestT
from tenbridge.storage.cases import get_case_id


class LeaderCaller(Protocol):
    async def __call__(self, shard: int, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT: ...


async def check_own_cases(call_leader: LeaderCaller, shard_count: int, case_ids: set[str]) -> None:
    """Raise ConflictError if one of `case_ids` is a row's own case, and also holds other documents."""
    ids_by_shard, row_ids = defaultdict(list), []
    for case_id in case_ids:
        ids_by_shard[compute_shard(case_id, shard_count)].append(case_id)

    async def find_rows(shard: int, ids: list[str]) -> None:
        while ids:
            reply = await call_leader(shard, READ_DOCUMENTS, LookupRequest(shard, ids[:MAX_LOOKUP_IDS]))
            ids = reply.unread_ids + ids[MAX_LOOKUP_IDS:]
            for each in reply.documents:
                if each.source == OWN_CASE_SOURCE and get_case_id(each.metadata) == each.id:
                    row_ids.append(each.id)

    async def check_shard(shard: int) -> None:
        start_row: int | None = 0
        while row_ids and start_row is not None:
            page = await call_leader(
                shard, LIST_CASE_DOCUMENTS, CaseListRequest(shard, row_ids, False, start_row)
            )
            start_row = page.next_row
            for each in page.documents:
                is_other_row = not each.is_chunk and each.source not in (None, OWN_CASE_SOURCE)
                if is_other_row or each.case_id not in (each.id, get_parent_id(each.id)):
                    raise ConflictError(
                        f"the request deletes nothing: case_id={each.case_id!r} holds id={each.id!r}, and "
                        f"the row id={each.case_id!r}, loaded without a case. To delete both, also pass "
                        "that row's id. To keep the row, load it again, or list its chunks in except_ids"
                    )

    await asyncio.gather(*(find_rows(shard, ids) for shard, ids in ids_by_shard.items()))
    await asyncio.gather(*map(check_shard, range(shard_count)))
