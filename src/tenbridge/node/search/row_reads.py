"""Serves `READ_ROWS`, by which the site's own gateways fetch the documents of their hits.

A thread takes the GIL back after each shard's read, and the event loop then waits for it. So small requests
share a job, and a new job starts only once the loop has delivered an earlier one. The slower the loop is, the
fewer reads interrupt it (journal/grouped-reads.md).
"""

from collections.abc import Iterator, Mapping
from functools import partial
from itertools import islice

from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError, TenbridgeError, UnavailableError
from tenbridge.executor import MAX_QUEUED_JOBS_PER_SITE, MAX_WAIT_FRACTION, Job, ScanExecutor
from tenbridge.node.search.documents import HITS_PER_READ, MAX_REPLY_DOCUMENT_BYTES, read_in_steps
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.search import READ_ROWS
from tenbridge.storage.document_store import DocumentStore
from tenbridge.terms.matching import ShardRow, Steps
from tenbridge.transport.network import IncomingCall
from tenbridge.transport.server import translate_error

# A larger request has a job of its own, which shares the threads in time slices.
MAX_SHARED_REQUEST_ROWS = HITS_PER_READ
# No request is answered before the end of its job.
MAX_GROUP_ROWS = 4 * HITS_PER_READ

_Records = list[bytes | None]


class RowReader:
    def __init__(self, shards: LocalShards, executor: ScanExecutor, site_name: str) -> None:
        self._shards = shards
        self._executor = executor
        self._site_name = site_name
        # Each call's rows, and the time at which another replica should answer instead.
        self._waiting_calls: dict[IncomingCall, tuple[list[ShardRow], float]] = {}
        self._running_group_count = 0

    def start_read(self, call: IncomingCall, shard_rows: list[ShardRow]) -> None:
        if len(shard_rows) > MAX_SHARED_REQUEST_ROWS:
            self._check_rows(shard_rows)
            call.on_cancel = self._submit_job({call: shard_rows}, is_group=False).cancel
            return
        if len(self._waiting_calls) >= MAX_QUEUED_JOBS_PER_SITE:
            raise OverloadedError(f"{len(self._waiting_calls)} reads are waiting")
        now = read_clock()
        self._waiting_calls[call] = shard_rows, now + MAX_WAIT_FRACTION * (call.deadline - now)
        call.on_cancel = partial(self._waiting_calls.pop, call, None)
        self._start_groups()

    def _check_rows(self, shard_rows: list[ShardRow]) -> None:
        """Raises UnavailableError if another replica must answer."""
        for shard, row in shard_rows:
            replica = self._shards.get_replica(shard)
            # A replica that has not caught up may hold the rows of an earlier generation.
            if row >= replica.rows.row_count or not replica.log.is_caught_up:
                raise UnavailableError(f"shard={shard} has not applied row={row}")

    def _start_groups(self) -> None:
        while self._running_group_count < self._executor.thread_count and (group := self._take_group()):
            self._running_group_count += 1
            self._submit_job(group, is_group=True)

    def _take_group(self) -> dict[IncomingCall, list[ShardRow]]:
        group, row_count, now = {}, 0, read_clock()
        while self._waiting_calls and row_count < MAX_GROUP_ROWS:
            call = next(iter(self._waiting_calls))
            shard_rows, last_start_time = self._waiting_calls.pop(call)
            try:
                if now > last_start_time:
                    raise OverloadedError(f"the read waited for over {MAX_WAIT_FRACTION:.0%} of its timeout")
                self._check_rows(shard_rows)
            except TenbridgeError as error:
                call.fail(error)
            else:
                group[call] = shard_rows
                row_count += len(shard_rows)
        return group

    def _submit_job(
        self, requests: dict[IncomingCall, list[ShardRow]], is_group: bool
    ) -> Job[list[_Records]]:
        def send_replies(result: list[_Records] | Exception, queue_delay_s: float) -> None:
            if is_group:
                self._running_group_count -= 1
                self._start_groups()
            for index, call in enumerate(requests):
                if not call.is_open:
                    continue
                if isinstance(result, Exception):
                    call.fail(translate_error(READ_ROWS.name, result))
                else:
                    call.reply(result[index])

        shards = {shard for shard_rows in requests.values() for shard, _ in shard_rows}
        stores = {shard: self._shards.get_replica(shard).state.store for shard in shards}
        steps = _read_requests(stores, list(requests.values()))
        job = Job(steps, self._site_name, max(call.deadline for call in requests), send_replies)
        self._executor.submit_job(job)
        return job


def _read_requests(
    stores: Mapping[int, DocumentStore], requests: list[list[ShardRow]]
) -> Steps[list[_Records]]:
    records = read_in_steps(
        [shard_row for shard_rows in requests for shard_row in shard_rows],
        lambda shard, rows: stores[shard].read_live_records(rows),
    )
    replies: list[_Records] = []
    for shard_rows in requests:
        request_records = islice(records, len(shard_rows))
        replies.append((yield from _take_within_limit(request_records)))
        if len(replies) < len(requests):
            # Skip the records that did not fit in the reply.
            yield from (None for _ in request_records)
    return replies


def _take_within_limit(records: Iterator[bytes | None]) -> Steps[_Records]:
    reply, remaining_bytes = [], MAX_REPLY_DOCUMENT_BYTES
    for record in records:
        if (remaining_bytes := remaining_bytes - len(record or b"")) < 0:
            break
        reply.append(record)
        yield
    return reply
