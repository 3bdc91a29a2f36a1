"""The audit records of other members' watches."""

from collections import defaultdict
from collections.abc import Iterable

from tenbridge.audit.log import AuditLog
from tenbridge.node.watches.pages import CachedPage
from tenbridge.protocol.method import Identity
from tenbridge.protocol.watches import MAX_WATCHES, Match


class WatchAuditor:
    """A poller repeats a refused scan every few seconds, so a refusal is recorded once until it ends."""

    def __init__(self, audit: AuditLog) -> None:
        self._audit = audit
        # By member, the request ids of the watches whose refusal is recorded.
        self._refused_ids: defaultdict[str, set[bytes]] = defaultdict(set)

    async def record_scan(
        self,
        caller: Identity,
        pages: Iterable[CachedPage],
        new_numbers: Iterable[int],
        matches: Iterable[Match],
        refused_numbers: Iterable[int],
    ) -> None:
        hit_ids: defaultdict[int, list[str]] = defaultdict(list, {number: [] for number in new_numbers})
        for match in matches:
            hit_ids[match.number].append(match.document_id)
        numbers, refused_ids = {*hit_ids, *refused_numbers}, self._refused_ids[caller.site]
        if len(refused_ids) > MAX_WATCHES:
            refused_ids.clear()
        for query in [query for each in pages for query in each.page.queries if query.number in numbers]:
            origin, is_admitted = query.origin, query.number in hit_ids
            if is_admitted:
                refused_ids.discard(origin.request_id)
            elif origin.request_id in refused_ids:
                continue
            else:
                refused_ids.add(origin.request_id)
            self._audit.record_event(
                "foreign_watch",
                origin.pseudonym.hex(),
                origin.request_id.hex(),
                site=caller.site,
                gateway=caller.name,
                purpose=origin.purpose,
                admitted=is_admitted,
                hit_ids=hit_ids.get(query.number, []),
            )
        await self._audit.persist_records()
