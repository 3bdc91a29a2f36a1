"""Open-loop searches and single puts that run beside a scenario."""

import asyncio
import itertools
import random
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop

from benchmarks.cluster import Cluster, Site
from benchmarks.corpus import QueryGenerator, format_document_id
from benchmarks.http_client import ConnectionPool, Request, format_request
from benchmarks.profiles import Dataset
from benchmarks.workload import HOT_ID_COUNT, HOT_WRITE_SHARE

_TIMEOUT_S = 15
_EXPIRY_INTERVAL_S = 0.1
_CONNECTION_COUNT = 64
_QUERY_COUNT = 20_000
_TEXT_COUNT = 2_000


class Outcome(NamedTuple):
    """`due_time` is in `time.monotonic`. `failure` is empty after a complete response."""

    due_time: float
    latency_s: float
    failure: str


class _Response(msgspec.Struct):
    code: str = ""
    missing_sites: list[dict[str, object]] = []


def _describe_failure(status: int, body: bytes) -> str:
    if not status:
        return "no_response"
    response = msgspec.json.decode(body, type=_Response)
    return str(response.missing_sites[0]["reason"]) if response.missing_sites else response.code


def format_outcomes(outcomes: Iterable[Outcome]) -> str:
    outcomes = list(outcomes)
    failures = Counter(each.failure for each in outcomes if each.failure)
    latencies_ms = [1e3 * each.latency_s for each in outcomes] or [float("nan")]
    p50, p99, p999, longest = np.percentile(latencies_ms, [50, 99, 99.9, 100])
    return (
        f"count={len(outcomes)} failed={dict(failures) or 0} "
        f"p50/p99/p99.9/max={p50:.1f}/{p99:.1f}/{p999:.0f}/{longest:.0f} ms"
    )


class Traffic:
    """Puts go to the first site. Searches come from the last, which is another bank if there are several."""

    def __init__(self, cluster: Cluster, dataset: Dataset) -> None:
        self.searches: list[Outcome] = []
        self.puts: list[Outcome] = []
        self._cluster = cluster
        self._random = random.Random(dataset.seed)
        corpus = dataset.get_corpus()
        queries = QueryGenerator(corpus, dataset.site_sizes, dataset.seed).generate_queries(_QUERY_COUNT)
        self._queries = itertools.cycle(queries)
        self._texts = corpus.generate_texts(
            0, range(dataset.document_count, dataset.document_count + _TEXT_COUNT)
        )

    def run_beside(self, action: Callable[[], object], search_rate: float, put_rate: float) -> None:
        """Send Poisson arrivals while `action` runs in a thread, and replace `searches` and `puts`."""
        self.searches, self.puts = [], []
        uvloop.run(self._run_streams(action, search_rate, put_rate))

    def select_searches(self, start_time: float, stop_time: float) -> list[Outcome]:
        return [each for each in self.searches if start_time <= each.due_time < stop_time]

    async def _run_streams(self, action: Callable[[], object], search_rate: float, put_rate: float) -> None:
        sites, context = self._cluster.sites, ssl.create_default_context(cafile=self._cluster.ca_file)
        streams = [
            (sites[-1], self._generate_searches(sites[-1]), search_rate, self.searches),
            (sites[0], self._generate_puts(sites[0]), put_rate, self.puts),
        ]
        pools = [
            ConnectionPool(site.gateway_urls[0], context, 16 * _CONNECTION_COUNT) for site, *_ in streams
        ]
        for pool in pools:
            await pool.open_connections(_CONNECTION_COUNT)
        task = asyncio.create_task(asyncio.to_thread(action))
        await asyncio.gather(
            task,
            *(
                self._send_stream(task, pool, *stream[1:])
                for pool, stream in zip(pools, streams, strict=True)
            ),
        )

    async def _send_stream(
        self,
        action: "asyncio.Task[object]",
        pool: ConnectionPool,
        messages: Iterator[bytes],
        rate: float,
        outcomes: list[Outcome],
    ) -> None:
        def record_reply(due_time: float, status: int, body: bytes) -> None:
            outcomes.append(Outcome(due_time, time.monotonic() - due_time, _describe_failure(status, body)))

        due_time = expiry_time = time.monotonic()
        sent_count = 0
        while rate and not action.done():
            due_time += self._random.expovariate(rate)
            if (delay_s := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay_s, 0.001))
            pool.send_request(Request(next(messages), due_time + _TIMEOUT_S, partial(record_reply, due_time)))
            sent_count += 1
            if due_time >= expiry_time:
                expiry_time = due_time + _EXPIRY_INTERVAL_S
                pool.expire_requests()
        while len(outcomes) < sent_count:
            await asyncio.sleep(_EXPIRY_INTERVAL_S)
            pool.expire_requests()
        pool.close()

    def _generate_searches(self, site: Site) -> Iterator[bytes]:
        headers = _format_headers(site.tokens["analyst"])
        for query in self._queries:
            body = msgspec.json.encode({"query": query.text, "k": query.k})
            yield format_request("POST", "/v1/search", headers, body)

    def _generate_puts(self, site: Site) -> Iterator[bytes]:
        headers = _format_headers(site.tokens["loader"])
        for index in itertools.count(time.time_ns()):
            is_hot = self._random.random() < HOT_WRITE_SHARE
            document_id = (
                f"hot-{self._random.randrange(HOT_ID_COUNT)}" if is_hot else format_document_id(index)
            )
            body = msgspec.json.encode({"text": self._random.choice(self._texts)})
            yield format_request("PUT", f"/v1/documents/{document_id}", headers, body)


def _format_headers(token: str) -> bytes:
    return f"Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n".encode()
