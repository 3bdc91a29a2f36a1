"""Calls that reach a shard's leader through another node of its site."""

from msgspec import Raw, Struct

from tenbridge.protocol.method import Caller, Empty, Identity, Method


class ForwardRequest(Struct, frozen=True):
    """Asks a node to pass the encoded request `body` to its peer `target`, and to return the reply."""

    target: str
    method_code: int
    body: bytes


class ForwardedCall(Struct, frozen=True):
    """`caller` is the identity that the forwarding node has authenticated."""

    caller: Identity
    method_code: int
    body: bytes


_CALLERS = Caller.OWN_NODE | Caller.OWN_GATEWAY | Caller.COORDINATOR
PING_NODE = Method("ping_node", Empty, Empty, _CALLERS)
# Fails with NotLeaderError unless the node leads the given shard.
PROBE_LEADER = Method("probe_leader", int, Empty, _CALLERS, since_level=2)
FORWARD_CALL = Method("forward_call", ForwardRequest, Raw, _CALLERS, bulk=True)
SERVE_FORWARDED_CALL = Method("serve_forwarded_call", ForwardedCall, Raw, Caller.OWN_NODE, bulk=True)
