"""A node's side of calls whose caller cannot reach the target node itself."""

from collections.abc import Mapping
from typing import Any

from msgspec import Raw

from tenbridge.clock import read_clock
from tenbridge.errors import PermissionDeniedError, UnreachableError
from tenbridge.protocol.forwarding import (
    FORWARD_CALL,
    PING_NODE,
    SERVE_FORWARDED_CALL,
    ForwardedCall,
    ForwardRequest,
)
from tenbridge.protocol.method import Empty, Identity, Method, classify_caller
from tenbridge.transport.peer import Peer
from tenbridge.transport.server import CallHandler, Dispatcher, IncomingCall


class CallForwarder:
    """Both nodes authorise the original caller for the method, and a call is forwarded only once."""

    def __init__(self, dispatcher: Dispatcher, peers: Mapping[str, Peer]) -> None:
        self._dispatcher = dispatcher
        self._peers = peers
        dispatcher.add_callback(PING_NODE, lambda call, _: call.reply(Empty()))
        dispatcher.add_callback(FORWARD_CALL, self._forward_call)
        dispatcher.add_callback(SERVE_FORWARDED_CALL, self._serve_call)

    def _forward_call(self, call: IncomingCall, request: ForwardRequest) -> None:
        self._authorize_method(call.caller, request.method_code)
        peer = self._peers.get(request.target)
        if peer is None or peer.identity.site != self._dispatcher.identity.site:
            raise UnreachableError(f"target={request.target[:80]!r} is not a node of this site")
        forwarded = ForwardedCall(call.caller, request.method_code, request.body)

        async def call_target() -> Raw:
            return await peer.call(SERVE_FORWARDED_CALL, forwarded, call.deadline - read_clock())

        call.answer_in_task(call_target)

    def _serve_call(self, call: IncomingCall, forwarded: ForwardedCall) -> None:
        method, handler = self._authorize_method(forwarded.caller, forwarded.method_code)
        call.caller, call.method_name = forwarded.caller, method.name
        handler(call, method.decode_request(forwarded.body))

    def _authorize_method(self, caller: Identity, method_code: int) -> tuple[Method[Any, Any], CallHandler]:
        is_nested = method_code in (FORWARD_CALL.code, SERVE_FORWARDED_CALL.code)
        if is_nested or classify_caller(caller, self._dispatcher.identity) not in FORWARD_CALL.callers:
            raise PermissionDeniedError(f"method={method_code} cannot be forwarded for site={caller.site}")
        return self._dispatcher.authorize_method(caller, method_code)
