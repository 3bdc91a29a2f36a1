"""Tells a client that has half-closed its connection from one that has abandoned its request.

Both end their input in the same way. But only a closed socket answers further data with a reset, and the
first bytes of every response are known in advance (journal/bugs/half-closed-connection.md).
"""

import asyncio
import select

from aiohttp import web

from tenbridge.web.tls_transport import TlsTransport

RESPONSE_PREFIX = b"HTTP/1."
# A proxy or a TLS library closes its socket only after a probe, so it takes a later one to get the reset.
FIRST_PROBE_INTERVAL_S = 0.001
PROBE_INTERVAL_FACTOR = 4
MAX_PROBE_INTERVAL_S = 0.25


async def wait_if_half_closed(request: web.Request) -> None:
    """If the client has ended its input, give the probes the time to cancel the request's handler.

    It asks the kernel, because a process that resumes from a pause reads a request before the FIN behind it.
    """
    if request.transport is not None and not request.transport.is_closing():
        poller = select.poll()
        poller.register(request.transport.get_extra_info("socket").fileno(), select.POLLRDHUP)
        if not poller.poll(0):
            return
    # Separate sleeps, so that a further pause of this process cannot end the wait before the probes.
    for _ in range(len(RESPONSE_PREFIX)):
        await asyncio.sleep(MAX_PROBE_INTERVAL_S / len(RESPONSE_PREFIX))


def abort_if_abandoned(transport: TlsTransport, is_before_response: bool) -> None:
    """Keep checking until `transport` is closed. A response that has started is its own probe."""

    def check_client(probe_count: int, interval_s: float) -> None:
        if transport.is_closing():
            return
        if transport.detect_reset():
            transport.abort()
            return
        if is_before_response and transport.early_byte_count == probe_count:
            transport.write_ahead(RESPONSE_PREFIX[probe_count : probe_count + 1])
        next_interval_s = min(PROBE_INTERVAL_FACTOR * interval_s, MAX_PROBE_INTERVAL_S)
        asyncio.get_running_loop().call_later(interval_s, check_client, probe_count + 1, next_interval_s)

    check_client(0, FIRST_PROBE_INTERVAL_S)
