"""The connections of an asynchronous client."""

import ssl

import httpx

MAX_IDLE_CONNECTIONS = 20


class AsyncConnectionPool(httpx.AsyncBaseTransport):
    """Gives each request a transport of its own, and reuses only one whose request has completed.

    httpcore's shared pool never releases the connection of a request that is cancelled, or leaves its queue,
    between two of the connection's states.
    """

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._ssl_context = ssl_context
        self._idle_transports: list[httpx.AsyncHTTPTransport] = []
        self._is_closed = False

    async def aclose(self) -> None:
        self._is_closed = True
        while self._idle_transports:
            await self._idle_transports.pop().aclose()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        idle_transports, is_complete = self._idle_transports, False
        transport = idle_transports.pop() if idle_transports else httpx.AsyncHTTPTransport(self._ssl_context)
        try:
            response = await transport.handle_async_request(request)
            await response.aread()
            is_complete = True
            return response
        except ssl.SSLError as error:
            # httpcore's asynchronous backend translates this error only during the handshake.
            raise httpx.ReadError(str(error)) from error
        finally:
            if is_complete and not self._is_closed and len(idle_transports) < MAX_IDLE_CONNECTIONS:
                idle_transports.append(transport)
            else:
                await transport.aclose()
