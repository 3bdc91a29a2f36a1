"""Applies a backup's denials and withdrawals to the access requests that a stale shard still holds."""

from collections.abc import AsyncIterator
from contextlib import suppress

from tenbridge.errors import ConflictError, InvalidRequestError, NotFoundError
from tenbridge.protocol.access_api import MAX_PAGE_SIZE, AccessRequest, DeniableState, Denial, PageQuery
from tenbridge.protocol.access_requests import (
    DECIDE_ACCESS_REQUEST,
    LIST_ACCESS_REQUESTS,
    Decision,
    ShardPageQuery,
)
from tenbridge.protocol.backup import ShardEntries
from tenbridge.storage.access_requests import parse_stored_requests, parse_withdrawn_cursors
from tenbridge.transport.network import SiteClient

CALL_TIMEOUT_S = 20.0
_APPROVER = "backup restore"
# In this order, the second listing finds a request that is approved during the first.
_OPEN_STATES: tuple[DeniableState, ...] = ("pending", "approved")


async def restore_denials(site: SiteClient, content: ShardEntries) -> None:
    """A declined or ended request never opens again, so the backup's state is the newer one.

    `cursor` includes the creation time, which distinguishes a request that was submitted again under its id.
    """
    try:
        finished = dict.fromkeys(parse_withdrawn_cursors(content.entries), content.time)
        for copy in parse_stored_requests(content.entries):
            if copy.state not in _OPEN_STATES:
                declined_at = copy.decided_at if copy.state == "declined" else None
                finished[copy.cursor] = declined_at or content.time
    except (ValueError, OverflowError, RecursionError) as error:
        raise InvalidRequestError("an access request in section=state is invalid") from error
    if not finished or not 0 <= content.shard < site.entry.shard_count:
        return
    for state in _OPEN_STATES:
        async for request in _list_requests(site, content.shard, state):
            if (decided_at := finished.get(request.cursor)) is None:
                continue
            denial = Denial(if_state=state)
            decision = Decision(request.request_id, decided_at, denial=denial, approver=_APPROVER)
            with suppress(ConflictError, NotFoundError):
                await site.call_leader(content.shard, DECIDE_ACCESS_REQUEST, decision, CALL_TIMEOUT_S)


async def _list_requests(site: SiteClient, shard: int, state: DeniableState) -> AsyncIterator[AccessRequest]:
    cursor = None
    while True:
        query = ShardPageQuery(shard, None, PageQuery(state, MAX_PAGE_SIZE, cursor))
        requests = await site.call_any(LIST_ACCESS_REQUESTS, query, CALL_TIMEOUT_S, shard)
        for request in requests:
            yield request
        if len(requests) <= MAX_PAGE_SIZE:
            return
        cursor = requests[-1].cursor
