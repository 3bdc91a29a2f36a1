import asyncio
import inspect
import json
import math
import socket
import ssl
import threading
from collections import deque
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

import tenbridge
from tenbridge.security import certificates


class ScriptedHandler(BaseHTTPRequestHandler):
    """Answers with the server's next `(status, body, headers?)`. None closes the connection instead.

    A function returns one of those, and may block. An error with a `code` gets a problem's other members.
    A cancellation succeeds without a scripted reply, unless the server's `cancelled_keys` is None.
    """

    def handle_request(self):
        if (size := int(self.headers.get("Content-Length", 0))) > self.server.max_body_bytes:
            # The connection closes with the body unread, so the client's upload is reset.
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.send_error(413)
            return
        body = self.rfile.read(size)
        if self.path == "/v1/cancellations" and self.server.cancelled_keys is not None:
            self.server.cancelled_keys.append(key := json.loads(body)["idempotency_key"])
            reply = (200, {"cancelled_key": key})
        else:
            self.server.requests.append(SimpleNamespace(path=self.path, headers=self.headers, body=body))
            reply = self.server.replies.popleft()
        if (reply := reply() if callable(reply) else reply) is None:
            return
        status, content, headers = (*reply, {})[:3]
        if status >= 400 and isinstance(content, dict) and "code" in content:
            content = {"type": "about:blank", "title": "Error", "status": status, "detail": "", **content}
        content = content if isinstance(content, bytes) else json.dumps(content).encode()
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(content)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = do_PUT = do_DELETE = do_PATCH = handle_request  # noqa: N815


async def collect_items(iterator):
    return [item async for item in iterator]


class BlockingClient:
    """Gives both kinds of client the synchronous interface, so that one test covers both."""

    def __init__(self, client, runner):
        self._client, self._runner = client, runner

    def __getattr__(self, name):
        method = getattr(self._client, name)
        if inspect.isgeneratorfunction(method):
            return lambda *args, **kwargs: list(method(*args, **kwargs))
        if inspect.isasyncgenfunction(method):
            return lambda *args, **kwargs: self._runner.run(collect_items(method(*args, **kwargs)))
        if not inspect.iscoroutinefunction(method):
            return method
        return lambda *args, **kwargs: self._runner.run(method(*args, **kwargs))


@pytest.fixture(scope="session")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    authority, key = certificates.CertificateAuthority.create("bank"), certificates.generate_private_key()
    certificate = authority.issue_certificate(key.public_key(), role="gateway", name="g", hosts=["127.0.0.1"])
    (directory / "ca.pem").write_bytes(certificates.encode_certificate(authority.certificate))
    (directory / "server.pem").write_bytes(
        certificates.encode_certificate(certificate) + certificates.encode_private_key(key)
    )
    return directory


@pytest.fixture
def start_server(credentials):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(credentials / "server.pem")

    def start_scripted_server(*replies):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.requests, server.replies, server.max_body_bytes = [], deque(replies), math.inf
        server.cancelled_keys = []
        server.url = f"https://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        stack.callback(server.shutdown)
        return server

    with ExitStack() as stack:
        yield start_scripted_server


@pytest.fixture
def stopped_server():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield SimpleNamespace(url=f"https://127.0.0.1:{reserved.getsockname()[1]}")


@pytest.fixture
def keep_url_order(monkeypatch):
    monkeypatch.setattr("tenbridge.client.hedging.shuffle_indexes", lambda count: list(range(count)))


@pytest.fixture(params=["", "Async"])
def create_client(request, credentials):
    def create_blocking_client(*servers, class_name="Client", **options):
        options = {"ca_file": credentials / "ca.pem", **options}
        client = getattr(tenbridge, request.param + class_name)(
            [server.url for server in servers], "t", **options
        )
        blocking_client = BlockingClient(client, runner)
        stack.callback(blocking_client.close)
        return blocking_client

    with asyncio.Runner() as runner, ExitStack() as stack:
        yield create_blocking_client
