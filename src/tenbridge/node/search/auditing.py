"""The audit records of other members' searches: who asked, and which documents it was sent."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from tenbridge.audit.log import STALL_DURATION_S, AuditLog
from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.index.hits import encode_hit_ids
from tenbridge.protocol.audit import ServedBatch, split_origins
from tenbridge.protocol.search import BatchHits, ShardReply, SiteRequest
from tenbridge.transport.network import IncomingCall

# The part of a call's remaining time for which its reply may wait for the audit record. In the rest, the
# gateway can ask another node.
RECORD_WAIT_FRACTION = 0.5
_NO_HITS = BatchHits()


class AuditedSearch:
    """Records a batch once: before its reply, or when it is cancelled."""

    __slots__ = ("_admitted_count", "_audit", "_call", "_request", "_send_reply")

    def __init__(
        self,
        audit: AuditLog,
        call: IncomingCall,
        request: SiteRequest,
        admitted_count: int,
        send_reply: Callable[[ShardReply], None],
    ) -> None:
        self._audit = audit
        self._call = call
        self._request = request
        self._admitted_count = admitted_count
        self._send_reply: Callable[[ShardReply], None] | None = send_reply

    def send_reply(self, result: ShardReply) -> None:
        """Reply once the record is durable. If the disk is too slow, the reply is a failure."""
        if (send_reply := self._send_reply) is None:
            return
        audit, call, self._send_reply = self._audit, self._call, None
        hits = _NO_HITS if result.hits.has_lost_data else result.hits
        try:
            record_foreign_batch(audit, call, self._request, self._admitted_count, hits)
        except UnavailableError:
            result = ShardReply(failure="incomplete")
        timeout_s = min(RECORD_WAIT_FRACTION * (call.deadline - read_clock()), STALL_DURATION_S)
        tie = self._request.tie
        mark = audit.request_flush(self._request.is_urgent or (tie is not None and tie.is_backup))
        audit.call_after_flush(
            mark, timeout_s, partial(call.run_handler, self._release_reply, send_reply, result, mark)
        )

    def _release_reply(self, send_reply: Callable[[ShardReply], None], result: ShardReply, mark: int) -> None:
        if result.failure in (None, "refused") and not self._audit.is_durable(mark):
            result = ShardReply(queue_delay_s=result.queue_delay_s, failure="incomplete")
        send_reply(result)

    def cancel(self, stop_search: Callable[[], object] = lambda: None) -> None:
        stop_search()
        if self._send_reply is not None:
            self._send_reply = None
            with suppress(UnavailableError):
                record_foreign_batch(self._audit, self._call, self._request, self._admitted_count)


def record_foreign_batch(
    audit: AuditLog, call: IncomingCall, request: SiteRequest, admitted_count: int, hits: BatchHits = _NO_HITS
) -> None:
    """`hits` are those of the first `admitted_count` queries. Raises UnavailableError."""
    caller, now, origins = call.caller, time.time(), request.origins
    admitted_origins, refused_count = origins, len(request.batch.limits) - admitted_count
    if admitted_count and refused_count:
        admitted_origins, origins = split_origins(origins, admitted_count)
    if admitted_count:
        audit.add_record(
            ServedBatch(
                now,
                caller.site,
                caller.name,
                True,
                admitted_count,
                admitted_origins,
                hits.block and encode_hit_ids(hits.block),
                hits.identifier_block and encode_hit_ids(hits.identifier_block),
            )
        )
    if refused_count:
        audit.add_record(ServedBatch(now, caller.site, caller.name, False, refused_count, origins))
