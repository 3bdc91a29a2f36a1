"""A gateway's CPU time per HTTP search request, apart from the search itself, and the floor of that time.

The servers take turns, so that a change in the machine's load affects all alike.
"""

import asyncio
import ssl
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from types import SimpleNamespace

import msgspec
import uvloop
from aiohttp import web
from prometheus_client import CollectorRegistry

from benchmarks.http_client import ConnectionPool, Request, format_request
from tenbridge.audit.log import AuditLog
from tenbridge.audit.origins import SearchAuditor
from tenbridge.config import AuditConfig
from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.turns import TurnQueue
from tenbridge.protocol.api import Coverage, Hit, SearchResponse
from tenbridge.security import certificates
from tenbridge.security.tokens import TokenVerifier, create_token
from tenbridge.web.routes import create_application
from tenbridge.web.server import start_https_server

CONNECTION_COUNT = 8
REQUEST_COUNT = 2_000
ROUND_COUNT = 15
HITS = [Hit(f"site-{index:02}", f"case-{index:08}", 0.71234567 / (index + 1), {}) for index in range(9)]
RESPONSE = SearchResponse(
    1, [*HITS, Hit("own", "case", 0.01, {}, "word " * 100)], Coverage(1, 40, 40), [], 45.0
)


class ConstantEngine:
    turns = TurnQueue()

    async def search(self, *_: object) -> SearchResponse:
        await asyncio.sleep(0)
        return RESPONSE


def write_certificates(directory: Path) -> tuple[Path, Path]:
    """Return the file of a new authority, and that of a loopback certificate with its key."""
    authority, key = certificates.CertificateAuthority.create("site"), certificates.generate_private_key()
    certificate = authority.issue_certificate(
        key.public_key(), role="gateway", name="gateway", hosts=["127.0.0.1"]
    )
    ca_file, server_file = directory / "ca.pem", directory / "server.pem"
    ca_file.write_bytes(certificates.encode_certificate(authority.certificate))
    server_file.write_bytes(
        certificates.encode_certificate(certificate) + certificates.encode_private_key(key)
    )
    return ca_file, server_file


async def send_requests(url: str, ca_file: Path, secret: str) -> None:
    context = ssl.create_default_context(cafile=ca_file) if url.startswith("https") else None
    pool = ConnectionPool(url, context, CONNECTION_COUNT)
    headers = (
        f"Host: gateway\r\nAuthorization: Bearer {secret}\r\nContent-Type: application/json\r\n".encode()
    )
    message = format_request("POST", "/v1/search", headers, b'{"query": "transfers split below the limit"}')
    statuses: asyncio.Queue[int] = asyncio.Queue()
    for _ in range(REQUEST_COUNT):
        pool.send_request(
            Request(message, time.monotonic() + 60, lambda status, _: statuses.put_nowait(status))
        )
    for _ in range(REQUEST_COUNT):
        if (status := await statuses.get()) != 200:
            raise RuntimeError(f"url={url} answered with status={status}")
    pool.close()


def run_client(url: str, ca_file: Path, secret: str) -> None:
    uvloop.run(send_requests(url, ca_file, secret))


async def start_floor_server(context: ssl.SSLContext | None) -> int:
    """Return the port of aiohttp's low-level server, with a handler that returns constant bytes."""
    body = msgspec.json.encode(RESPONSE)

    async def handle_request(request: web.BaseRequest) -> web.Response:
        await request.content.readany()
        await asyncio.sleep(0)
        return web.Response(body=body, content_type="application/json")

    server = await asyncio.get_running_loop().create_server(
        web.Server(handle_request, access_log=None), "127.0.0.1", 0, ssl=context
    )
    return server.sockets[0].getsockname()[1]


async def compare_servers(directory: Path) -> None:
    ca_file, server_file = write_certificates(directory)
    secret, token = create_token("analyst", "analyst")
    config = SimpleNamespace(
        name="gateway",
        data_directory=directory,
        audit=AuditConfig(directory=directory),
        pseudonym_key=None,
        record_query_text=False,
    )
    audit = AuditLog(config)
    route = SearchRoute(ConstantEngine(), SearchMetrics(CollectorRegistry()), SearchAuditor(config))
    application = create_application(route.list_routes(), TokenVerifier([token]), "gateway", audit)
    server = await start_https_server(application, "127.0.0.1:0", server_file, server_file)
    urls = {
        "aiohttp": f"http://127.0.0.1:{await start_floor_server(None)}",
        "aiohttp and TLS": f"https://127.0.0.1:{await start_floor_server(server.context)}",
        "gateway": f"https://127.0.0.1:{server.addresses[0][1]}",
    }
    costs_us: dict[str, list[float]] = {name: [] for name in urls}
    with ProcessPoolExecutor(1, get_context("spawn")) as executor:
        async with audit.run_writer():
            for name in list(urls) * ROUND_COUNT:
                start_cpu_s = time.thread_time()
                await asyncio.wrap_future(executor.submit(run_client, urls[name], ca_file, secret))
                costs_us[name].append((time.thread_time() - start_cpu_s) / REQUEST_COUNT * 1e6)
    await server.cleanup()
    for name, costs in costs_us.items():
        ratios = [cost / floor for cost, floor in zip(costs, costs_us["aiohttp and TLS"], strict=True)]
        print(f"{name}: {statistics.median(costs):.0f} us, {statistics.median(ratios):.2f} times the floor")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(compare_servers(Path(temporary_directory)))
