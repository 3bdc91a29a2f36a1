"""Valid HTTP requests that get no response."""

import socket
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue


@pytest.mark.xfail(reason="a half-close looks like a disconnection", raises=KnownIssueError, strict=False)
def test_put_is_answered_after_a_half_close(start_cluster):
    state = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE).state
    url, body, response = urlsplit(state.sites[0].gateway_urls[0]), '{"text": "cash"}', b""
    request = (
        f"PUT /v1/documents/case HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {state.sites[0].tokens['loader']}\r\n\r\n{body}"
    )
    context = ssl.create_default_context(cafile=state.ca_file)
    connection = socket.create_connection((url.hostname, url.port), timeout=120)
    with context.wrap_socket(connection, server_hostname=url.hostname) as stream:
        stream.sendall(request.encode())
        # `SSLSocket.shutdown` would also stop the decryption of the response.
        socket.socket.shutdown(stream, socket.SHUT_WR)
        with suppress(ssl.SSLError, ConnectionError):
            response = stream.recv(4096)
    with detect_known_issue():
        assert response.startswith(b"HTTP/1.1 200")
