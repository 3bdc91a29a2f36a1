"""One load process: sends its share of the schedule and records the replies without interpreting them."""

import asyncio
import contextlib
import gc
import itertools
import math
import multiprocessing
import random
import re
import resource
import signal
import ssl
import time
import uuid
from collections import deque
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from benchmarks.cluster import Cluster, Site
from benchmarks.corpus import Query, QueryKind
from benchmarks.hedged_client import Attempt, create_clients
from benchmarks.history import SEARCHABLE_WITHIN_S
from benchmarks.http_client import ConnectionPool, Request, format_request
from benchmarks.parallel import PROCESS_CONTEXT
from benchmarks.profiles import P99_LIMIT_S, Dataset, RunOptions
from benchmarks.records import NEVER, SearchRecord, WriteRecord, decode_search_response, write_records
from benchmarks.workload import PUTS_PER_QUERY, SLOT_S, Arrival, Workload, Write, compute_origin_weights
from tenbridge.protocol.api import DEFAULT_RANKING

WARM_UP_S = 2

_FIRST_SLOT = -round(WARM_UP_S / SLOT_S)
_LOOKAHEAD_S = 0.3
_SEARCH_TIMEOUT_S = 2
_WRITE_TIMEOUT_S = 15
_MAX_WRITE_ATTEMPTS = 4
_WRITE_RETRY_DELAY_S = 0.5
_PROBE_INTERVAL_S = 0.25
_PROBE_RETRY_DELAY_S = 0.1
# Enough connections are opened in advance for replies that take this long.
_PREOPENED_LATENCY_S = 0.3
# The checks need only the presence of a hit's text, which would be nine tenths of the recorded bytes.
_HIT_TEXT = re.compile(rb'"text": ?"[^"]*"')


class LoadPlan(Struct, frozen=True, kw_only=True):
    """Adding `clock_offset` to `time.monotonic` gives the time of the records."""

    cluster: Cluster
    dataset: Dataset
    options: RunOptions
    run_number: int
    run_directory: Path
    process_count: int
    clock_offset: float


class SharedState:
    """Memory shared by the driver and its load processes. The window times are in `time.monotonic`."""

    def __init__(self, process_count: int) -> None:
        self.start_time = PROCESS_CONTEXT.RawValue("d", NEVER)
        self.stop_time = PROCESS_CONTEXT.RawValue("d", NEVER)
        self.is_ready = PROCESS_CONTEXT.RawArray("b", process_count)
        self.query_counts = PROCESS_CONTEXT.RawArray("q", process_count)
        self.slow_query_counts = PROCESS_CONTEXT.RawArray("q", process_count)


class _Gateway:
    """Searches and writes come from different clients, with their own tokens and connections."""

    def __init__(self, url: str, site: Site, context: ssl.SSLContext, rate: float) -> None:
        self.pool = ConnectionPool(url, context, max_size=32 + math.ceil(rate * _SEARCH_TIMEOUT_S))
        self.write_pool = ConnectionPool(url, context, max_size=32 + math.ceil(rate * _SEARCH_TIMEOUT_S))
        self._rate = rate
        self.headers = {
            role: (
                f"Host: {self.pool.address.netloc}\r\nAuthorization: Bearer {token}\r\n"
                "Content-Type: application/json\r\n"
            ).encode()
            for role, token in site.tokens.items()
        }

    async def open_connections(self) -> None:
        await self.pool.open_connections(3 + math.ceil(self._rate * _PREOPENED_LATENCY_S))
        await self.write_pool.open_connections(
            1 + math.ceil(self._rate * PUTS_PER_QUERY * _PREOPENED_LATENCY_S)
        )


class LoadGenerator:
    def __init__(self, plan: LoadPlan, partition: int, shared: SharedState, schedule: Connection) -> None:
        self.searches: list[SearchRecord] = []
        self.writes: list[WriteRecord] = []
        self._plan = plan
        self._partition = partition
        self._shared = shared
        self._schedule = schedule
        context = ssl.create_default_context(cafile=plan.cluster.ca_file)
        site_rates = (
            compute_origin_weights(plan.dataset, plan.options) * plan.options.rate / plan.process_count
        )
        self._site_gateways = site_gateways = [
            [
                _Gateway(url, site, context, rate / max(len(site.gateway_urls) - 1, 1))
                for url in site.gateway_urls
            ]
            for site, rate in zip(plan.cluster.sites, site_rates, strict=True)
        ]
        self._gateways = list(itertools.chain.from_iterable(site_gateways))
        self._pools = [pool for each in self._gateways for pool in (each.pool, each.write_pool)]
        self._rotations = [itertools.cycle(gateways) for gateways in site_gateways]
        site_clients = [create_clients([each.pool for each in gateways]) for gateways in site_gateways]
        self._clients = list(itertools.chain.from_iterable(site_clients))
        self._client_rotations = [itertools.cycle(clients) for clients in site_clients]
        self._arrivals: deque[Arrival] = deque()
        self._timer: asyncio.Handle | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._next_probe_times = {"PUT": 0.0, "DELETE": 0.0}

    async def run(self) -> None:
        shared = self._shared
        await asyncio.gather(*(each.open_connections() for each in self._gateways))
        await asyncio.to_thread(self._schedule.poll, None)
        shared.is_ready[self._partition] = True
        while shared.start_time.value == NEVER and not self._is_stopped():
            await asyncio.sleep(0.01)
        slot = _FIRST_SLOT
        while True:
            horizon = min(time.monotonic() + _LOOKAHEAD_S, shared.stop_time.value)
            while shared.start_time.value + slot * SLOT_S < horizon:
                self._arrivals.extend(self._schedule.recv())
                slot += 1
            if self._timer is None:
                self._send_due_arrivals()
            for pool in self._pools:
                pool.expire_requests()
            for task in [task for task in self._tasks if task.done()]:
                self._tasks.remove(task)
                task.result()
            has_searches = any(client.open_attempt_count for client in self._clients)
            if self._is_stopped() and not (self._arrivals or has_searches or self._tasks):
                break
            await asyncio.sleep(SLOT_S)
        for pool in self._pools:
            pool.close()

    def _is_stopped(self) -> bool:
        if not multiprocessing.parent_process().is_alive():
            self._shared.stop_time.value = -NEVER
        return time.monotonic() > self._shared.stop_time.value

    def _read_clock(self) -> float:
        return time.monotonic() + self._plan.clock_offset

    def _send_due_arrivals(self) -> None:
        self._timer = None
        arrivals, start_time = self._arrivals, self._shared.start_time.value
        while arrivals:
            due_time = start_time + arrivals[0].offset_s
            if due_time >= self._shared.stop_time.value:
                arrivals.clear()
            elif (delay := due_time - time.monotonic()) > 0:
                # The loop's timers count whole milliseconds, and a shorter delay would spin.
                self._timer = asyncio.get_running_loop().call_later(
                    max(delay, 0.001), self._send_due_arrivals
                )
                return
            else:
                _, site, operation = arrivals.popleft()
                if isinstance(operation, Write):
                    self._tasks.add(asyncio.create_task(self._execute_write(site, operation)))
                else:
                    self._send_search(site, operation, due_time + self._plan.clock_offset, self._count_search)

    def _send_search(
        self, site: int, query: Query, scheduled_time: float | None, callback: Callable[[SearchRecord], None]
    ) -> None:
        def record_attempt(attempt: Attempt) -> None:
            record = SearchRecord(
                query,
                site,
                scheduled_time if attempt.is_result else None,
                attempt.send_time + self._plan.clock_offset,
                self._read_clock(),
                attempt.status,
                _HIT_TEXT.sub(b'"text":""', attempt.body),
                attempt.is_hedge,
            )
            self.searches.append(record)
            if attempt.is_result:
                callback(record)

        def format_message(index: int) -> bytes:
            return format_request(
                "POST", "/v1/search", self._site_gateways[site][index].headers["analyst"], body
            )

        options = b',"trace":true' if random.random() < self._plan.options.trace_share else b""
        if self._plan.options.ranking != DEFAULT_RANKING:
            options += b',"ranking":"%b"' % self._plan.options.ranking.encode()
        body = b'{"query":"%b","k":%d%b}' % (query.text.encode(), query.k, options)
        client = next(self._client_rotations[site])
        client.send_search(format_message, time.monotonic() + _SEARCH_TIMEOUT_S, record_attempt)

    def _count_search(self, record: SearchRecord) -> None:
        self._shared.query_counts[self._partition] += 1
        if record.status != 200 or record.receive_time - record.scheduled_time > P99_LIMIT_S:
            self._shared.slow_query_counts[self._partition] += 1

    async def _execute_write(self, site: int, write: Write) -> None:
        """Retry with one idempotency key, as the SDK does, and probe a few of the acknowledged writes."""
        record = WriteRecord(site, write.id, write.content, self._read_clock())
        self.writes.append(record)
        method = "DELETE" if write.text is None else "PUT"
        body = b"" if write.text is None else b'{"text":"%b"}' % write.text.encode()
        key_header = b"Idempotency-Key: %b\r\n" % uuid.uuid4().hex.encode()
        for _ in range(_MAX_WRITE_ATTEMPTS):
            gateway = next(self._rotations[site])
            headers = gateway.headers["loader"] + key_header
            message = format_request(method, f"/v1/documents/{write.id}", headers, body)
            if await _request_status(gateway.write_pool, message) == 200:
                break
            await asyncio.sleep(_WRITE_RETRY_DELAY_S)
        else:
            return
        record.acknowledge_time = self._read_clock()
        if write.probe_text is None or record.acknowledge_time < self._next_probe_times[method]:
            return
        self._next_probe_times[method] = record.acknowledge_time + _PROBE_INTERVAL_S
        if method == "PUT":
            await self._probe_put(record, write.probe_text)
        else:
            await self._send_probe(write.probe_text)

    async def _send_probe(self, text: str) -> SearchRecord:
        """Search for a document by its whole text, from any site."""
        reply: asyncio.Future[SearchRecord] = asyncio.Future()
        origin = random.randrange(len(self._rotations))
        self._send_search(origin, Query(text, 10, QueryKind.LONG, 0, 0, 0), None, reply.set_result)
        return await reply

    async def _probe_put(self, write: WriteRecord, text: str) -> None:
        """Search until the document is a hit. Only a complete response can show that it is overdue."""
        delay = _PROBE_RETRY_DELAY_S
        while True:
            reply = await self._send_probe(text)
            is_overdue = reply.send_time > write.acknowledge_time + SEARCHABLE_WITHIN_S
            try:
                response = decode_search_response(reply.body)
            except msgspec.DecodeError:
                response = None
            if response is not None and any(hit.id == write.id for hit in response.hits):
                write.searchable_time = reply.receive_time
                return
            if is_overdue:
                if response is not None and not response.missing_sites:
                    write.searchable_time = NEVER
                return
            await asyncio.sleep(delay)
            delay = min(2 * delay, 2)


async def _request_status(pool: ConnectionPool, message: bytes) -> int:
    reply: asyncio.Future[int] = asyncio.Future()
    deadline = time.monotonic() + _WRITE_TIMEOUT_S
    pool.send_request(Request(message, deadline, lambda status, _: reply.set_result(status)))
    return await reply


def _generate_schedule(plan: LoadPlan, partition: int, schedule: Connection) -> None:
    """Runs in its own process, because a slot's texts would hold the event loop for 2 to 6 ms."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    workload = Workload(plan.dataset, plan.options, plan.run_number, partition, plan.process_count)
    with contextlib.suppress(ConnectionError):
        for slot in itertools.count(_FIRST_SLOT):
            schedule.send(workload.generate_slot(slot))


def run_load_process(plan: LoadPlan, partition: int, shared: SharedState) -> None:
    # The driver handles an interrupt by setting `stop_time`, so that the history of writes stays complete.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    # A socket pair holds several slots, and a pipe less than one.
    schedule, sender = PROCESS_CONTEXT.Pipe(duplex=True)
    with sender:
        PROCESS_CONTEXT.Process(
            target=_generate_schedule, args=(plan, partition, sender), daemon=True
        ).start()
    generator = LoadGenerator(plan, partition, shared, schedule)
    # A full collection over the growing record lists would pause the schedule.
    gc.disable()
    try:
        uvloop.run(generator.run())
    finally:
        write_records(plan.run_directory / f"writes-{partition}.msgpack", generator.writes)
        write_records(plan.run_directory / f"searches-{partition}.msgpack", generator.searches)
